# B2070: a restart read every commit of the last generation

## Found by

The model that ran a full cell on modelled volumes.

## How it showed

With 800 MB stored, each holder read about 900 MB at its next start, even after a clean stop. A second restart read 43 MB. At 1.2 TB on a cloud's volume that would have been hours.
A takeover that had to look for stamps read as much.

## Cause

`runs_beyond` looks for commits past the head. It decrypted each segment of the head's generation from end to end, and only then dropped it by the number of its first commit.

## Fix

A segment that is no longer than the head's version says is not read at all. Any other is first judged by its last commit. [The journal](../restart-work.md) has the options and the figures.

The same kind of waste was in the examination of a starting host, which looked into both ends of every file. It uses the same rule.

## Test

`a_restart_reads_no_more_at_ten_times_the_size_or_the_age` and `a_mirror_reads_little_of_a_long_tail`, in `crates/region/tests/region/restart.rs`. The other two there check that commits past the head,
and those that a fence has cut off, are still found.

## Cost

A mirror reads the head's commit, and some before it, where it read none. It gives up once that would cost more than looking into the segments.
