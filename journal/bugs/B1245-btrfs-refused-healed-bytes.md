# B1245: btrfs refused healed bytes

## Found by

A test in `tests/filesystems`, which failed now and then.

## How it showed

After a flipped bit on btrfs, the host logged "cannot store healed bytes" and handed its tenant over. The segment stayed unreadable.

## Cause

A long write makes a large unit in the cache. If it covers that only in part, Linux first reads all of it, and fails at the bad block. Every retry did the same. It depended on where the frame lay.

## Fix

A write that has met a bad block is made again one block at a time.

## Test

`test_a_flipped_bit_is_healed_on_a_host_and_on_a_replica`, which meets such a layout only now and then. By hand, a write of 60,000 bytes over a bad block failed twice, and then worked block by block.

## Still open

With the fix, that test has once failed in the same way, in about 50 runs on a very busy machine. The tenant was handed over, and every value was read back. The cause was not found. A copy of the write's steps healed all of 350 damaged files with other layouts, and an old log over the same bytes did not bring it back.

The test had a fault of its own too. Its first flip could also hit the replica's log, which btrfs then refused to read for the second. It now reads both files first.
