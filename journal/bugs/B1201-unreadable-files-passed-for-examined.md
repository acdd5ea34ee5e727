# B1201: files that could not be read passed for examined

## Found by

The model that tried to break the fix of B1007.

## How it showed

After B1007's trigger, the holder's reads failed for its first 4 s, or its folder was missing and then put back. It served the old version.

## Cause

Unreadable and absent bytes counted as no commits, and nothing looked again.

## Fix

A folder in which reads fail and no commit is found stays unexamined. A process's first boot of a tenant examines it once the version has opened, and does so afresh if an earlier try has failed.

A mirror whose folder is put back while it runs still examines that only at its next start.

## Test

`pytest tests/clients -k B1201`.

## What the first fix missed

The model that tried to break that fix found it. With three copies, a holder that had missed the writes took over. The other two returned with read errors for 2 s. The old version was served for good, and `reinstate` saw nothing.

The fix learned of read errors only by reading each segment's last byte. Just after a start, that byte is in a buffer, where the replay of the log has put it. So that read succeeded, while the longer read that looks for commits reached the file, failed, and gave zeros. The folder passed for one without commits.

Now the read that looks for commits reports its own failure. A commit that is found in a buffer no longer excuses such a failure either: the disk itself must give a byte of some segment. That second rule has no test of its own.

The handover back to a returning holder was suspected first, but the folder had passed by then. The test showed nothing until it also held up the writes that empty the buffer.

## Cost

A healthy disk gets one read less for each segment. After a failed read, it gets up to two more for each. A folder of which no file can be read stays unexamined, and keeps its leftovers meanwhile.

## Still open

By reading: if only the segment with the cut-off commits fails, and another gives a commit from the disk, the folder still counts as examined. That has not been shown, and has no test.
