# B23: A kill left zeros inside an append

## Found by

The model that tested programs and volumes.

## How it showed

Valkey, by the recipe and under large `SET`s, was killed. It then could not load its log, or served megabytes of zeros in place of an acknowledged value.

## Cause

There were two. The pieces of one write waited apart for room in the window of 96 MiB, and resumed in any order. A later piece
grew the file, with a hole before it, and a change was sealed in that state.

With that mended, a count of such gaps showed that the kernel makes them too. Any `close` or `fadvise` starts a second write-back beside the
writer's own. With another process doing so in a loop, 30 appends of 3 MB arrived with 3 and 6 gaps.

## Fix

Pages take turns in one fair queue. Pages that would leave a gap step out of it until the gap is filled, or until `sync_file_range`
has shown that the kernel has nothing to put there: `crates/run/src/volume/fuse/tail.rs`.

The wait ends after 5 s in which the queue moved, since by reading the kernel can hold the missing pages back behind ours.
By reading too, a kernel that copies pages for FUSE's write-back ends `sync_file_range` before they arrive, so there the second cause is only narrowed.

## Test

`tests/clients/bugs/test_volume_order.py`: the three tests of a kill. The first is the seeded random test of the rule.
Each kill has only a chance to meet a gap: on 0.4.0 a case of the first test failed in 2 runs of 6, and of the second in 3 of 4.

## Cost

A write past the end of a file takes a round trip to the sandbox's first process. [The costs](../volume-fixes-cost.md) has the figures. No format changes.

## What failed

The queue alone was the first plan. Answering early pieces at once and applying them later was dropped: they look just like a write that has
returned, which a later one must not overtake.

The first version asked the kernel one question at a time. A later piece's question then waited for an earlier piece, which waited to ask its own, so
large sparse writes stalled for 5 s. The model that read the fix found that. Each question now has a thread of its own.
