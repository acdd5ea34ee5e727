# B1952: after a ledger was forced, a deletion left its last writes out

## Found by

The model that tested the register of archives. No release had it.

## How it showed

Every replica lost its disk, and the ledger was forced, while an archiver ran. A tenant was written and deleted before that archiver's next round. The deletion exited 0, and the archive lacked the write.

## Cause

At level 9 a deletion went only by the register, which had gone with the disks. Level 8 also asked the hosts which archivers call them.

## Fix

While the register is empty, a deletion asks the hosts too. That wakes the archivers, which register their archives again.

0.8.0 passes the same test. Asking always was rejected. A host remembers an id for 10 s, so every deletion would wait that long after an archiver's start, and after a retirement.

## Test

`pytest tests/clients -k B1952`.

## Cost

One more question in a fleet that has never had an archive, as at level 8.

Nothing remembers an archive that has no running archiver, and one archive's return hides the others until their own rounds. So the steps for forcing a ledger end with a round for each.
