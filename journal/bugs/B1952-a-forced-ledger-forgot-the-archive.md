# B1952: after a ledger was forced, a deletion left its last writes out

## Found by

The model that tested the register of archives. No release had it.

## How it showed

Every replica lost its disk, and the ledger was forced, while an archiver ran. A tenant was written and deleted before that archiver's next round. The deletion exited 0, and the archive lacked the write.

## Cause

At level 9 a deletion went only by the register, which had gone with the disks. Level 8 also asked the hosts which archivers call them.

## Fix

A deletion asks the tenant's owner too, which remembers every archive that it has heard of and that is not retired. That wakes the archivers, which register their archives again. `archive retire` takes an id that only hosts remember.

The first fix asked only while the register was empty, and only about running archivers. One archive's return then hid the others, and a timer's archive was forgotten. Asking always had been rejected, since a host remembered an id for 10 s after its retirement. The register now says which of those to leave out.

An archiver calls only the owners that it finds, so a host whose first tenant came after the last round still knew nothing. A host that knows of no archive now reads the register whenever it begins to serve a tenant. One that knows of any was already reading it every 5 s, for retirements, and now takes new ids from it too.

## Test

`pytest tests/clients -k B1952`.

## Cost

One more question for each deletion. In a fleet with no archive, one small read after a boot, which boots side by side share. An idle host sends nothing more.

A host keeps the ids in `<disk>/archives`, and saves a new one in the background. If the ledger is lost before that, or with that file, no record of the archive is left in the fleet. So the steps for forcing a ledger still end with a round for each.
