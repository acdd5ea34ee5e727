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

While a part of its log cannot be read, a host keeps every stray and every copy that it no longer holds, since commits in the log may rest on them.

## Test

`pytest tests/clients -k B1201`.

## Cost

A listing of each folder and its files' sizes every 8 s, and less often on a crowded host.

A segment whose end stays unreadable is kept, with the strays of its generation and earlier ones, until the operator discards them. A lasting bad block in the log does that to all of the host's leftovers, so moving a tenant away frees no room there until `tenant discard`.

## What failed

Two earlier fixes judged a whole folder.

The first learned of read errors by reading each segment's last byte. Just after a start that byte is in a buffer, so the read succeeded while the file gave only zeros.

The second let a folder pass if some commit was found and the disk gave any byte. So errors in only the segment with the lost commits still hid them, and the segment was then removed as a stray. That rule is gone.

A bad block in the log first counted as silence before every boot. It outlasts a reinstatement, so for a day after a rewind the host's tenants could not be served at all.

## Still open

The model that tried to break this fix found two ways in which the commits are destroyed before they can be read.

- Healing replaces a whole bad block, even if it has unexamined commits behind the bytes that are wanted. Refusing to heal would leave the copy broken for good after an ordinary bad block. The old file would have to be kept beside a new one, and examined later. That has not been tried.
- Commits in an unreadable log do not keep the segments that they rest on, if the tenant takes enough writes on that host to retire them. This has no test yet.

A disk that gives wrong bytes with no error looks like one with a torn tail. If the right bytes come back at the same length, they are examined only at the next start, if the segment is still there.

## An unread log with one copy

The model that tested the last fixes showed one more trigger, which is open and has no test. A power cut leaves a tenant's last writes only in its one host's log, the ledger goes back, and that log has read errors. The host serves the old data, though it knows of the rewind.
One fix refused such a boot. It was undone, since a lasting bad block then kept tenants unserved even after `reinstate`. Counting the log only until the first reinstatement has not been tried.
