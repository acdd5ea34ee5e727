# B23: A kill left zeros inside an append

## Found by

The model that tested programs and volumes. The time-out's part was a later testing model's lead.

## How it showed

Valkey, by the recipe and under large `SET`s, was killed. It then could not load its log, or served megabytes of zeros in place of an acknowledged value.

After the first fix, a kill still left a hole at the start of an append if the sandbox's first process had been paused for 5 s.

## Cause

The pieces of one write waited apart for room in the window of 96 MiB, and resumed in any order. A later piece
grew the file, with a hole before it, and a change was sealed in that state.

The kernel makes such gaps too. Any `close` or `fadvise` starts a second write-back beside the
writer's own. With another process doing so in a loop, 30 appends of 3 MB arrived with 3 and 6 gaps.

The first fix asked the kernel about a gap, and took it for a hole after 5 s with no answer. And by the source of 6.12, kernels before 6.16 end `sync_file_range` once they have queued
copies of the pages. With two appenders, one's sync even holds the other's copies back until its own are answered.

## Fix

Pages take turns in one fair queue. Pages that would leave a gap step out of it until the gap is filled, or until the kernel has shown that it
has nothing to put there: `crates/run/src/volume/fuse/tail.rs` and `sandbox/write_back.rs`. Nothing else lets them go on.

- Before 6.16, a direct read with no buffer follows `sync_file_range`. It waits for the copies in its range.
- Pages that have not come after 50 ms are read from the page cache, which needs nothing that we hold up.
- After a minute with no progress, the run ends with 75. That takes a stall of the sandbox, or pages that are held back and also dropped from the cache.

## Test

`tests/clients/test_volume_order.py`: the tests marked B23. The first is the seeded random test of the rule.
Each kill has only a chance to meet a gap: on 0.4.0 a case of the first test failed in 2 runs of 6, and of the second in 3 of 4.
`test_a_stall_of_the_sandbox_leaves_no_hole_in_a_log` makes one on purpose, and failed with the time-out.

No test shows the old kernels' part failing without the fix. [The runs on other kernels](../volume-kernels.md) say what passes there.

## Cost

A write past the end of a file takes a round trip to the sandbox's first process. [The costs](../volume-fixes-cost.md) has the figures. Before 6.16 it also breaks a write lease,
as does a gap that has to be read. No format changes.

## What failed

The queue alone was the first plan. Answering early pieces at once and applying them later was dropped twice: they look just like a write that has
returned, so every later call would have to wait, and a truncation that waits holds the missing pages back.

The first version asked the kernel one question at a time. A later piece's question then waited for an earlier piece, which waited to ask its own, so
large sparse writes stalled for 5 s. The model that read the fix found that. Each question now has a thread of its own.

Four programs with appenders side by side made no gap on Linux 7.3. It took a writer that waits for its own buffer.
