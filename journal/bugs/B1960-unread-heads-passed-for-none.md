# B1960: a host that could not read its heads passed for one that had seen nothing

## Found by

The model that tested [the forcing of a noticed rewind](../noticed-rewinds.md).

## How it showed

A stand-in saved a tenant's suspension, and the ledger went back. The owner noticed, and the group was forced. The stand-in then started with a read error in its file `heads`.
The suspended tenant was served, and a lost tenant of the stand-in's got `WRONGPASS`. With three copies it takes that error on each host that saved the change.

## Cause

[B1201](B1201-unreadable-files-passed-for-examined.md) made unread commits count as silence, and left `heads` out. A start that could not read it logged a warning and went on with an empty table. The check after a forcing, the inventory and `reinstate` took that for an answer.
The first head that the host then saw replaced the file, so a passing error lost it for good.

## Fix

Such a file is set aside as `heads.unread`, which each start tries again, and which goes once a fresh file has its heads. Until then the host says in its recollection that it may have seen more, gives no inventory, and is waited for by `reinstate` ([B1962](B1962-a-host-with-unread-heads-withholds-the-rest.md)).
Nothing else waits for it, so a bad block stops nobody unless the ledger has lost records too.

## Test

`pytest tests/clients -k B1960`. Its first form waited for the file to be set aside by a host that had no head to save, and so rightly never replaced it. That host now has a tenant of its own.

## Cost

After a forcing, a lasting bad block in `heads`, however old, stops the group until the operator removes the file and restarts the host, or does without the host. The refusal says so.

## What failed

Two smaller fixes were dropped on paper. A flag in memory is gone at the next restart, and by then so is the file. Never replacing the file lets `heads.new` grow without end.

## The remainder

Wrong bytes with no error still looked like a torn tail, and a second unreadable `heads` was replaced while the first was aside. A model, testing the archive, had a suspended tenant served in both ways.
The file now says how much of it was synced, and each unread file gets a name of its own. [The design](../remembering-heads.md) has the options.
`wrong_or_missing_bytes_never_pass_for_fewer_heads` and `every_unread_file_is_kept_until_it_has_been_read`, in `crates/mirror/tests/heads.rs`, test them.

A file that has gone, or that is put back whole, still counts as a lost or an old disk. One that 0.9.0 wrote has no seal, so only damage to its beginning shows, until the first start of a later release replaces it.
