# A local fleet of 300 processes

## Ports

A killed node must be able to restart on its ports, while other fleets start and stop on the same machine.

| Option | Outcome |
|---|---|
| Let the kernel pick | They are ephemeral ports, and any outgoing connection may take one while its node is down |
| Lock files in a shared folder | They need a folder that all users agree on, and a rule for stale ones |
| **A UDP socket on the same number, held by `dev`** | It ends with its holder, needs no cleaning, and does not stand in the way of the TCP listener |

When a stopped fleet's port has been taken, `dev` picks another and issues the bundles again. That is safe because
addresses are hints, and certificates decide.

## No orphans

Tests and benchmarks get killed, and would each leave 303 processes behind. Linux's parent-death signal follows the
parent *thread*, so it fires when a pool thread that started the fleet retires. Instead each child reads a pipe whose
other end only its parent holds. It is switched on by a variable and not a flag, so that `argv` in `cluster.json`
starts a process that lives on its own.

## Formatting once

A replica that formats an empty disk by itself could start a second, empty ledger. `dev` writes a marker *before* it
creates a fleet, and removes it after formatting. The opposite marker, "already formatted", would turn one lost file
into a wiped ledger.

## One authority or two

Links use Ed25519 certificates with the role and name in them. Clients get P-256, which every TLS library takes, from a
second authority. With one, whoever could get a client-facing certificate for a chosen DNS name could pass as a node.
