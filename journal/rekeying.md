# Changing a tenant's key

## The problem

With [keys only for holders](keys-for-holders.md), a leaked host opened only the tenants that it had held. But it opened those for ever, and so did every host for the tenants of 0.8.0.
The only remedy was a clone, which moves every client. [Keys](../docs/internals/keys.md#changing-a-key) has what was built. This page says where that differs from the first design and the model, and why.

## Does the signing key change?

| Option | Verdict |
|---|---|
| A rekey changes the public key, and the old key signs the new. This was the first design | The ledger, the audit, receipts, auditors' files, points and backups each compare one public key. Each would need the succession, across expired fences and rival branches. Not built |
| **The first key signs for ever, and later keys only encrypt** | The chain's rules and the ledger are untouched, and every old receipt verifies with no new code |

The price is that a past holder can still sign. The ledger turns a revoked host away, so that one can only forge what never passes through the ledger: receipts, backups and points. The first design left it the points too.
A past holder that is leaked and not revoked can make a fence, and so undo a rekey. For a tenant of 0.8.0 that is any host. The promises say so. A later key for signing can be added behind the same links.

## Which key is a segment under?

A folder is shared by all that a process does with a tenant, and may have the segments of two branches.

| Option | Verdict |
|---|---|
| Its generation picks the key. This was the first design | After a forced ledger, two branches use one number with different keys. A process that knew both would read one branch as damage, or write under a key that its fence lacks |
| Try each key on the first frame | A segment's cipher is needed before it has a frame, and for a piece from its middle |
| Four bytes of the id are a keyed hash | One old segment in 2^32 would pass for a new key's, and be lost. With 40,000 tenants of 1,000 segments, that is one fleet's rekey in a hundred |
| Eight such bytes | A restore's ids would have 32 random bits left, and two equal ids share their nonces |
| **The generation, confirmed by four such bytes** | Along one chain it is exact. The hash only tells branches apart |

Reading and writing are kept apart. A folder reads under every key that it has been shown, and a handle writes only under its own head's. An assertion at each boot compares that with the fence.

## How are the earlier keys kept?

| Option | Verdict |
|---|---|
| One envelope with all of them, under the newest | 32 B for each. But a host that was down while it lost the tenant could open nothing, so it could never examine its copy and remove it |
| **Each under the next** | About 50 B for each. An old box stays in the fence and opens just what it did |

None is ever dropped, since a backup or a point may need any, and a holder should be able to lend it. So an order is refused after 32 rekeys.

## What the model had left out

| Found by reading | What was done |
|---|---|
| A holder reads the commits beyond a head with every key that it has. The operator could then keep a head from before a rekey with commits from after it, and lose their key | A head is offered only commits under its own keys. The model had assumed that |
| A reinstatement may carry over the newest secret, as bytes that are sealed under the other branch's key | It seals that secret again, under its new key |
| A record of the log named each tenant's key once, and a replay used the first in the file | Each change of key is named, and opened |
| Another host's log was unlocked by any key of the tenant, so later commits would have been dropped as damage | An entry names its newest key |
| A mirror's copy kept one sealed key for its life | Each attachment has its own |

The model's rule was that a reinstatement always makes a new key. But that needs a link to every holder, and an operator reinstates when things are down. It now does so only if a head that was heard has a key which the kept one lacks. The model was changed to match, and still holds.

## Who rekeys after a revocation?

The owners do, since a tenant may be down for as long as any command would wait. `host revoke` lists the tenants whose secrets the host knows. By then an owner may have reset the readers, so a rekey notes the revoked ones.
Tenants that every host can open are left to `tenant rekey --exposed`. They need new bundles first, and rewriting a whole fleet's data should be the operator's choice.

## What was run

| Check | Result |
|---|---|
| The simulator's storms with rekeys, from seed 700,000,000 | 300 seeds, with 2,717 rekeys reported, and no violation |
| A ledger that loses its disks during rekeys, 240 seeds from 700,000,000 | None lost a write or brought a key back. One found [B2680](bugs/B2680-a-kept-write-was-called-void.md), which needs no rekey |
| The hostile host with `--only rekey --archive`, for 60 s with three copies | 16 rekeys, 156,893 operations and 24 recovered points, with no violation |
| A fleet as 0.8.0 left it, with redis-py writing | Both tenants were rekeyed while served. All their data read back after a kill, and 0.8.0's receipt verified |

Nothing was timed. A write of a rekeyed tenant puts 8 B more in its holders' logs, and 48 B for each rekey, once in each record.

## Not built

- Changing the fleet's keys, and `tenant delete --erase`.
- A rekey through the HTTPS API, and one order that also ends a tenant's secrets.
- Nothing shows when a tenant's older segments have all been rewritten.
