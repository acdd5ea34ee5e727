# B662: a neighbour's logins timed out beside a flood

## Found by

`keelbox hostile --seed 8130 --copies 3 --duration 180s`, with the code of `cf0fea10`. Four other such runs, two benchmarks and several builds shared the 32 cores, at a load of about 130.

## How it showed

In a greedy episode, strangers held unfinished headers open while 200 connections repeated a large `HRANDFIELD`. Two of the quiet neighbour's logins timed out, which the checker counts against the fifth promise.
None of the round's 524,841 acknowledged writes was lost, and no answer was wrong.

## Cause

The same seed passed at `644fe1e1`, with no other such run beside it. Seed 9103 then failed in the same way at `48fcc44c`, with one copy and beside three other runs. So did seed 11300 at `ed891f6c`, at a load of about 150, where two connections to S3 timed out. All were on starved hosts. [Earlier runs on a busy machine](../runs-of-the-checks.md) showed the same for a neighbour at the flood's own address.

## Under a fixed quota

A host with 25%, 10% and 3% of a core served 100 connections that repeated a large `HRANDFIELD`. No login of a neighbour's took 5 s, though up to 3.4 s passed between two. There were no strangers.
`test_a_neighbour_logs_in_at_a_starved_host_beside_a_flood_of_long_reads` in `tests/clients/test_starved.py` keeps such a run.

With 300 strangers that kept connecting and leaving headers unfinished, it showed on a tenth of a core. A neighbour at another address needed 11 to 12 s to connect to both ports and log in, and 1.1 s at most without the strangers.
Sources took turns only in the lobby. Behind it, 64 connections waited in one line, and each step of the neighbour's went to its end.

## Fix

[A connection is now chosen at its slice](B3047-a-storm-of-logins-fed-itself.md). Most steps then took under a second, but three runs of four had one that took 5 to 11 s.
By reading, a socket's first read moved it to another reactor, and found nothing until that had looked. Meanwhile the whole lobby could be let in.

[A patch](../logins-by-source-and-foremost-replies.patch) reads what has come before the move, and has logins that are under way take turns by source too. In its one run, one step took 5 s at the start, and none over 2.1 s afterwards.
It was left out, since [it slowed a storm's logins](../reconnect-storm.md#on-a-host-that-is-short-of-time). So this is **fixed in part**.
