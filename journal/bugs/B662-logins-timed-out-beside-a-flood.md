# B662: a neighbour's logins timed out beside a flood

## Found by

`keelbox hostile --seed 8130 --copies 3 --duration 180s`, with the code of `cf0fea10`. Four other such runs, two benchmarks and several builds shared the 32 cores, at a load of about 130.

## How it showed

In a greedy episode, strangers held unfinished headers open while 200 connections repeated a large `HRANDFIELD`. Two of the quiet neighbour's logins timed out, which the checker counts against the fifth promise.
None of the round's 524,841 acknowledged writes was lost, and no answer was wrong.

## Cause

Not traced. The same seed passed at `644fe1e1`, with no other such run beside it. Seed 9103 then failed in the same way at `48fcc44c`, with one copy and beside three other runs. So did seed 11300 at `ed891f6c`, at a load of about 150, where two connections to S3 timed out. The machine's load is the likely cause. [Earlier runs on a busy machine](../runs-of-the-checks.md) showed the same for a neighbour at the flood's own address.

## Under a fixed quota

A host with 25%, 10% and 3% of a core served 100 connections that repeated a large `HRANDFIELD`. No login of a neighbour's took 5 s, though up to 3.4 s passed between two. There were no strangers, and the cause is still unknown.
`test_a_neighbour_logs_in_at_a_starved_host_beside_a_flood_of_long_reads` in `tests/clients/test_starved.py` keeps such a run.
