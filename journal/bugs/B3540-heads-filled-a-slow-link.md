# B3540: a slow link between holders was filled with the same heads, again and again

## Found by

A model, tracing why [a window of bytes](../crowded-paths.md#a-window-for-each-link) left writes waiting for 10 s.

## How it showed

Three hosts had 60 KB/s between them. For 7 s a host sealed next to no commit, and its sockets still held 125 KB and sent 55 KB/s. No write was answered until the path was mended.

## Cause

A host shows each other holder the heads that it has published. It gave that question up after 0.5 s, and asked it again 0.1 s later. The first was still in the queue, and questions go ahead of commits.
So once a link took over 0.5 s, each host added a head for each busy tenant every 0.6 s, without limit.

## Fix

The question waits for as long as its link lasts, so one is under way at a time. A boot's question about one tenant keeps its limit.

## Test

`a_path_that_carries_a_tenth_of_the_load_fences_nobody`, in `checks/sim/tests/holders.rs`. Its longest write took 11.8 s without this fix and the count of unsealed writes, and takes 3.9 s with both.
