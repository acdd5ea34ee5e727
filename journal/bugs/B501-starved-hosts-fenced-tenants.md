# B501: starved hosts once fenced 242 tenants, and 67 writes got `UNKNOWN`

**Open.** Overload should cost only waiting. `UNKNOWN` is a true answer, so no promise about data was broken.

## Found by

One run of `scripts/bench million-starved`, which pauses all three hosts for 75 ms of every 100. They shared eight cores of a machine at a load of 70 to 90. Its logs were not kept, and
[three more runs](../a-million-tenants.md#overload) had no failure and no fence.

One run of `million-killed` on starved hosts showed something like it. After the killed host had returned, the other hosts' tenants got 73 `UNKNOWN` answers, and waits of 6 s.
That is past the limit of 5 s in the second path below, but the run was not traced, and its cause may be another.

## Cause

It is not known. Two paths give both fences and `UNKNOWN`, and 242 is about one host's busy tenants, which fits either.

| Path | For it | Against it |
|---|---|---|
| One host was silent for a time-out, and its mirrors took its tenants | Pauses of 75 ms are too short to stretch the time-out or to stop a `Clock`, so it stays at 400 ms. That is only four turns of 25 ms. A host can miss those in the machine's run queue, or because the script that wakes it is late | Nothing |
| Commits waited 5 s for their holders or the ledger, so their owner ended those generations and fenced again | `fail_if_stalled` goes by the machine's time, which runs on during a pause | A later run had three times the load and a wait of 6.9 s, and no failure |

The first run's longest wait of 3.7 s does not rule the second out, since a request that fails has no wait counted.

In the simulator, three hosts were paused in the same rhythm, and one of them was left paused for some turns. With up to three missed turns, nothing was fenced. With four to seven, exactly that host's tenants were.
Simulated work takes no time, so this shows that the first path is open, and not that it was taken.

## What has been done

The planner, which sends the heartbeats, no longer notes all 10,000 copies again at each reading of the ledger. That was one way to miss four turns.

The case now tells the paths apart. Takeovers with `the longest pause ms` over 400 mean that the script hung a host, which is rightly taken over. Takeovers without that mean that a host was starved into silence. Fences without takeovers point to the second path.

## What was not tried

A `Clock` could count only the time for which its process was not stopped, so that a watcher that runs a quarter of the time waits four times as long. It would need far finer ticks, or the scheduler's figures.
The limit of 5 s could go by a `Clock` too. Neither was built, since each slows a real failover or error, for a cause that is only a guess.

## Test

`hosts_that_run_for_a_quarter_of_each_heartbeat_fence_nothing` holds for the even rhythm. No test shows the bug.

Real hosts with a quota of 25%, 10% and 3% of a core served 30 busy tenants for 12 s, once each, with no fence and no error. `test_starved_hosts_fence_nothing_and_fail_no_write` in
`tests/clients/test_starved.py` is the first of those runs. The failed run had far more tenants.

## With 133 tenants a host

Three hosts at the peak got a tenth of a core each. One of two runs gave 32 fences, 1,078 `FENCED` and 1,422 `UNKNOWN`. Each fence was a hand-over that placement had ordered, so that is a third path. Why it was ordered was not traced.
Five other runs, with 0.04 to 0.1 cores, fenced nothing and still gave 51 to 958 `UNKNOWN`. So `UNKNOWN` needs no fence there. [B3048](B3048-a-flood-gave-unknown.md) has two ways to it.
