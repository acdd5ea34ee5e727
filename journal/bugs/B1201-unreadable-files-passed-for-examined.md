# B1201: files that could not be read passed for examined

## Found by

The model that tried to break the fix of B1007.

## How it showed

After B1007's trigger, the holder's reads failed for its first 4 s, or its folder was missing and then put back. It served the old version.

## Cause

Unreadable and absent bytes counted as no commits, and nothing looked again.

## Fix

A process keeps an account of each segment: how far it has written or examined it (`store/src/folder/examined.rs`). Any other bytes are unexamined, however they came: at the start, by a late replay of the log, or from an operator.
So is a segment whose end cannot be read. A host looks for those every 8 s, and before it removes anything.

The checks before a fence had the same fault, and took a bad block for the end of the commits. A holder now counts as silent if a bad block follows a segment's last readable commit. After a forcing one in its log counts too, and `reinstate` then needs `--without` for that host.

While a part of its log cannot be read, a host keeps every stray and every copy that it no longer holds, since commits in the log may rest on them. That includes the segments that a restore or a clone made.

Healing replaced a whole bad block, with any unexamined commits behind the bytes that were wanted. Such a file is now set aside, and a copy of it is healed (`store/src/folder/unread.rs`). The segment stays unexamined until it has all of the old file's bytes, from there or from another holder.

With one copy and an unread log, a host served the old data though it knew of the rewind. A rewind that any host has noticed is now [a forcing](../noticed-rewinds.md), so that host counts as silent until the tenant's next fence.

## Test

`pytest tests/clients -k B1201`.

## Cost

A listing of each folder and its files' sizes every 8 s, and less often on a crowded host.

A segment whose end stays unreadable is kept, with the strays of its generation and earlier ones, until the operator discards them. A lasting bad block in the log does that to all of the host's leftovers, so moving a tenant away frees no room there until `tenant discard`.

Healing such a block needs room for a copy of its segment, up to 64 MiB. If a crash had left a commit there that no other holder has, the old file stays as a leftover.

After a known rewind, a bad block in an only holder's log stops its tenants until `reinstate --without`.

## What failed

Two earlier fixes judged a whole folder.

The first learned of read errors by reading each segment's last byte. Just after a start that byte is in a buffer, so the read succeeded while the file gave only zeros.

The second let a folder pass if some commit was found and the disk gave any byte. So errors in only the segment with the lost commits still hid them, and the segment was then removed as a stray. That rule is gone.

A bad block in the log first counted as silence before every boot. It outlasts a reinstatement, so for a day after a rewind the host's tenants could not be served at all.

Then each host saved which rewinds it had settled for each tenant, as level 8 still does. A second rewind, to the very moment between a reinstatement and its boot, passed for settled.

Refusing to heal was dropped on paper: an ordinary bad block would leave the copy broken for good.

Cleaning was thought to remove segments under an unread log. A test showed that it does not, since inherited segments become strays. Only a restore's were left out, and went when the tenant moved away.

## The limit

If no host that runs has heard a lost entry, and no holder that answers can read the lost writes, the old data is served until one can. The tenant is then refused, and both sides' writes are kept. Until then every readable byte is as after a plain crash with a bad block.
[The tries at refuting that](../noticed-rewinds.md#the-limit) failed. `docs/promises.md` states it, and a test asserts it.

A disk that gives wrong bytes with no error looks like one with a torn tail. If the right bytes come back at the same length, they are examined only at the next start, if the segment is still there.
