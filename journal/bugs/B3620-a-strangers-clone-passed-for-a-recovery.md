# B3620: a stranger's clone passed for a recovery, and got a deleted customer's data

## Found by

A model, testing the fix of [B3420](B3420-recovery-at-a-time-gave-a-deleted-customers-data-away.md).

## How it showed

Sign-ups were clones of a template. One customer was deleted, a stranger took the name, and the fleet was lost. `archive recover --at`, with a time before the deletion, exited 0. The secret for that name opened the first customer's data.

## Cause

A later tenant counted as a recovery of an earlier one if its first generation and version each followed those of one of that one's points. Every clone counts on from its source in the same way, and the numbers are small. One fence and one write in the template were enough.

## Fix

The guess is gone. A tenant that is recovered under its source's name now says so in its creation: the mark that an idempotency key would leave is made from the source's id. That needs no new format, and the tenant's own key signs it.

| Option | Verdict |
|---|---|
| Make no exception | After a second loss, a recovery to before the first would refuse every name (B1075) |
| Guess only across two ledgers | A stranger can take a name in a rebuilt fleet too, and a point does not name its ledger |
| **Record the source** | Built |

## Test

`pytest tests/clients -k B3620`. B1075's test needs the mark.

## Cost

The ledger keeps 32 bytes for each such recovery. One that an earlier release made, or that had an idempotency key, has no mark. The mark is keyed by the administrator, so it cannot be read either if the tenant had another fence before its first point, with another administrator or none. A recovery to a time before it fails for that name, and lists the ids for `tenant recover --id`.
