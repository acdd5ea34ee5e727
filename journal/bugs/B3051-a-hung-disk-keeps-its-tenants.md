# B3051: a hung disk under large values kept its tenants for good

## Found by

A model, testing the system at its limits.

## How it showed

A host's filesystem was frozen while values of 200 KiB were written. It said that its disk was failing, and still served 92 of 133 tenants 40 s later. Their writes failed, 3,003 in all.

## Cause

A commit of over 64 KiB was sealed on a blocking thread, and the hung calls held all of those. Such a generation could neither ship its commit nor drain. Its hand-over had no limit, and 16 of those stopped all the others.

## Fix

- Sealing and long transactions have threads of their own (`Machine::computing`).
- A sick host's hand-over waits 4 s for the drain. The heir then has the owner barred, whatever the owner is stuck in.
- The number of such hand-overs at once doubles every 0.5 s, so stuck ones hold up no others for long.

All 133 had gone within 4 s, and 22 requests failed. Every one was drained, so the first change did that. The simulator's jobs all hang with the disk, so its test shows the other two by themselves.

## Test

`a_computation_ends_while_every_blocking_thread_hangs` and `a_host_whose_threads_hang_with_large_commits_unsealed_loses_every_tenant`.

## What is left

A host must first be judged sick. A committer that is stuck in something other than the disk, while heartbeats go on, is noticed by nothing. No way to cause that is known.
