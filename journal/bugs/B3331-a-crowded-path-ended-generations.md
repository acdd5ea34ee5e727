# B3331: a crowded path between hosts ended generations

This is the mirrors' half of B3052.

## Found by

[The run at full size](../full-size.md), behind a balancer.

## How it showed

With every node alive, 1,263 generations ended, and 245,000 requests got `UNKNOWN`. In the simulator, 15 s on a path that carried a tenth of the load fenced each of 120 tenants twice.

## Cause

There were three. Which of them ended the fleet's generations was not traced.

1. A commit was given up 5 s after it was sealed, even while its mirrors were answering those ahead of it. Nothing limited that line either, below 16 MiB for each tenant.
2. Answers share a socket with the mirror's own commits, and could wait for seconds behind those. A link that was never silent thus gave no answer.
3. A link was closed after a fixed 2 s of silence, though placement's time-out had learnt that live hosts were that slow. Every copy then stopped counting, and had to be compared over the same path.

## Fix

The 5 s now count from when the commit's convoy last moved, in either direction. A tenant in a long convoy takes no new writes. A link has placement's patience. [The design](../crowded-paths.md) has the figures, and what is left.

## Test

In the simulator, in the order of the causes: `a_lossy_path_between_hosts_fences_nobody`, `a_path_that_carries_a_tenth_of_the_load_fences_nobody` and `a_link_outlasts_a_silence_like_those_that_it_has_lately_had`.

## Cost

Two holders that die in the middle of a convoy are given up 5 s after it last moved. After gaps of seconds between live hosts, a dead mirror can count as a copy for up to 20 s in place of 2. Takeovers do not depend on either.
