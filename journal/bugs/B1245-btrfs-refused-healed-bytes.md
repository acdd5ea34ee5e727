# B1245: btrfs refused healed bytes

## Found by

A test in `tests/filesystems`, which failed now and then.

## How it showed

After a flipped bit on btrfs, the host logged "cannot store healed bytes" and handed its tenant over. The segment stayed unreadable.

## Cause

A long write makes a large unit in the cache. If it covers that only in part, Linux first reads all of it, and fails at the bad block. Every retry did the same. It depended on where the frame lay.

The test then failed once more in about 50 runs. A reader that waits for a bad unit keeps it in the cache, whatever Linux is advised. Each retry began with its partial first block, which needs that unit read. Beside one reader that took up to 133 tries, and a write gets 64.

## Fix

A write that has met a bad block is made again one block at a time. Its whole blocks go first, since they need no read and mend the unit.

## Test

`test_a_flipped_bit_is_healed_on_a_host_and_on_a_replica`, which meets such a layout only now and then. By hand, a write of 60,000 bytes over a bad block failed twice, and then worked block by block.

`healing_on_btrfs_works_while_readers_hold_the_bad_block_in_the_cache`, in `crates/store/src/blocks/tests.rs`, fails without the second fix. The one later failure was not traced, so it is not certain that this was its cause.

## Cost

A write that has met a bad block takes one call for each 4 KiB. Other writes are unchanged.

## What failed

A copy of the write's steps healed all of 350 damaged files, and so missed the second cause.

The test had a fault of its own too. Its first flip could also hit the replica's log, which btrfs then refused to read for the second. It now reads both files first.
