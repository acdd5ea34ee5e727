# Operator commands that are safe to repeat

## The problem

A command can die, or lose its reply, at any point. The request that it sent can also arrive late, after the
operator has run another. So `set-quota 1GiB`, timed out and followed by `set-quota 2GiB`, must not end at 1 GiB, and
a late `rotate-secret` must not replace the secret that a later one printed.

## Options

None of these is a question of speed, so they were weighed by argument, and only the winner was built.

| Option | Why not, or why |
|---|---|
| Request ids, remembered by the enclave | The memory would have to be in the ledger to survive a rewind, and it stops only repeats, not a late first arrival |
| An intent file beside `admin.toml` | It helps only the same operator on the same machine |
| **A goal read from the ledger, and a change that names the generation it was asked against** | No new state. Every change is a fence, and so ends the generation that all earlier requests name |

The command reads the head, stops if the goal holds, and otherwise asks for one fence. The enclave's reply is only
ever used as the text of an error.

## An owner that will not

A tenant must be deletable, and a leaked secret replaceable, when its host is down or hostile. If the generation has
not changed after an order to the owner, the next try goes to any enclave. That one bars the generation, which
freezes the head, and appends a fence that keeps the owner and the version. It needs no copy of the data. An owner
that is alive finds its own name in the fence and boots again.

## Repeating `create`

The first idea was that `create` of an existing name prints its secret again. That is the simplest way to be safe to
repeat, but a name typed for a new customer would hand out an old customer's secret. Failing instead strands a tenant
whose creator died before printing. The rule that won needs no state: a repeat succeeds only while the tenant's
version is still the empty one. A creation that crashed told nobody the secret, so nobody has written.

It leaves one case: a tenant that was handed out and has never been written to can be handed out twice.

## Status

The ledger knows who owns a tenant, and only the host knows how it is doing. `status` reads the ledger first and the
hosts second. In that order, a host that reports an older generation than the ledger has been fenced, even if it is
idle and does not know yet. Either side may be missing, and the other is still shown.

It asks every address that any source has for a host: the fleet file, the fences and the ledger's presence list.
That is what finds a clone on other ports.
