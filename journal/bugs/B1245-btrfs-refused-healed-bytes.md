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
