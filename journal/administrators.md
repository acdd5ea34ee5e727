# Administrators: a roster in the ledger, and no key that issues

## The problem

A hosting service's trial found that a replaced `admin.toml` still read and deleted a tenant after every node had restarted. A certificate never expires, since the host sets the clock.
There was also one role, so a billing job held a credential that could read every secret.

The options below were weighed by argument. Only the chosen ones were built, and none was timed.

## Who holds the key that issues

| Option | Why not |
|---|---|
| `authority.toml` signs each credential | It opens every tenant and is kept offline. Each new hire would bring it out |
| An intermediate authority in each operator's file | The root allows no intermediate, so no released fleet could use it. A thief could also issue credentials that nobody can list |
| Enclaves sign | A stolen host could then make an operator, and revoke those who would revoke it |
| A chain of signatures in the credential | It works with no roster at hand, but grows with each handover, and the API sends the credential with every request |
| **A self-signed certificate, listed in the ledger** | Chosen. Nothing works that `admin list` does not show, and an `admin.toml` of 0.1.0 can issue |

The price is that a node with an empty disk knows no issued operator. That matters just when `ledger force` is needed, so hosts give the roster to every replica, with or without a leader.
Decrees are signed so that hosts can carry them and cannot make them up.

## How a revocation reaches a host

Telling every host fails on one that is cut off, rewound or cloned. A lease would rest on the host's clock. So a host reads the ledger before each order that matters, which costs one round trip.
That needed no new request: a replica sends new decrees ahead of any answer, so an empty read of level 6 does it.

A read before every order would have put `status` out of use during an outage of the ledger, and each sign-up asks many hosts a question. So questions about status use the roster that the host has.
They show what the host's machine can see in its own logs, metrics and folders.

The read alone leaves a gap: a host can pause its enclave after it, and let a deletion land hours later. So the ledger also refuses a fence that names a revoked label. That check makes the read
needless for a creation, so sign-ups pay nothing. The fence first named its administrator only once the host had marked its disk with level 7, which a host can put off for ever. It now goes by the fleet's level.

## What a revoked operator has issued

Ending it all by default would end the whole roster when `admin` is revoked, and stop sign-ups whenever the person who set them up leaves. So it stays, the command names it, and `--with-issued` ends it.

A revocation lists the certificates that it spares, not those that it ends. So it also ends one that a thief issues while the command runs, or later on a ledger that has been put back.
A revocation by such a thief still counts after the merge, since nothing may revive a credential. That can end every operator, and `--by-authority` is the way back in.

## Wrong guesses

- The command first waited until every host that answered had the decree. The simulator showed that one host which hears the operator and not the ledger then fails every `issue` and `revoke`. It now gets two seconds.
- "The ledger says the level before its first answer" was false. Just after a new fleet's first command, or a restart of every replica, a client could be told level 6, and a command then asked for `upgrade finish`.
  Nothing could show that while there was one level. A leader now takes the level from its state before its first notice, and sends a new notice when the level rises.

## Code that served only old releases

| What | Now |
|---|---|
| Unsigned usage counts | Dropped as the file is read. The file keeps its format, with an empty place for them, so 0.6.0 can still read it |
| A host that was revoked without a signed order | `upgrade finish` signs one, so hosts can give it back to a rewound ledger. `RevokeUnsigned` stays as a reader of old logs |
| A dispute that 0.3.0 ended | Out of the rule of descent, and into a conversion that drops the head at its first check. It cannot run as the file opens, since it needs the ledger's history. Deleting it would refuse such a tenant |

A later review tried to remove the last two, and kept both.

**`RevokeUnsigned` is already a conversion at opening.** Nothing writes it, and a replica refuses it from every client. Its one other line applies it as a log is replayed, to the same set of hosts that a signed order fills.
A replica of an old release may have stopped with that entry after its last snapshot. Without the variant its log would not decode, and with an empty one the host would be let in again.
Postcard numbers variants, so its place is also part of level 6. It cannot be rewritten as `Revoke` when the log opens, since that takes an operator's signature, which no replica can make. The ledger's golden files have such an entry.

**`seen/before_eras.rs` cannot move to the opening of `<disk>/heads`.** A head that 0.3.0 settled and one that the ledger has really lost look the same in that file; the restore that tells them apart is only in the ledger.
Dropping every old head at opening would forget the only proof of a loss. Keeping them all refuses a healthy tenant, which was [B53](bugs/B53-upgrade-refuses-a-reinstated-tenant.md).
Asking the ledger at opening would be the same code, and would make a start wait for every group. It runs only for a head that the ledger lacks, so it costs a healthy tenant nothing.
