# B1680: a test's flipped bit missed the values (a fault of the test)

## Found by

A run of `tests/filesystems`.

## How it showed

`test_a_flipped_bit_is_healed_on_a_host_and_on_a_replica` read every value back on ext4, and the bit was still flipped.

## Cause

The test flips the middle of a segment. That was byte 598,016, in a commit's frame from 597,994 to 598,110. The commit had been folded, so only the scrub would read it. About 1% of such a segment is commits.

## Fix

The test moves on a block while its byte lies in a commit. Its checks are unchanged.

## Test

That test.

## Cost

None.
