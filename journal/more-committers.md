# More committers under load

## The problem

With 50,000 writes a second on eight cores, the one committer was 94% busy, and a write waited 8.7 ms for its tick and 12.5 for its anchor to leave, at the p99. A trial with four fixed committers took the p99 from about 56 ms to 45, and to 40.5 with other changes.
On four cores the same four cost a tenth more processor time, and gained nothing. At the peak they would multiply a host's messages to the ledger. So their number must follow the load.

## The design

[The manual](../docs/internals/write-path.md#more-committers) has the rules, which are `Balance` in `crates/commit`. The hard part is a busy tenant's move, since it always has something in flight.

| Option | Verdict |
|---|---|
| Move only at a boot | A host's load changes far more often than its tenants boot |
| Move only a tenant that happens to be idle | Under an even load none ever is |
| Move at once, and let the old committer pass its answers on | No wait. But one generation's anchors and cargo would be on two sets of links, in no order, and the pipe and the witnesses' model assume one. Not built |
| One committer, whose helpers do more of each commit | No move and no more messages. But it hears no answer while a tick is sealed, and its helpers come only when requests leave them a thread. Not built |
| **Move when idle, and after 100 ms wait for that** | One round trip more, once, for the requests of a tenant that is never idle. Nothing that decides safety changes |

In the simulator, with a round trip of 30 ms and tenants that are never idle, a host goes from one committer to four within 4 s. The p95 of those seconds stays under 45 ms, and no write takes 90. Giving the committers up again, under a light load, leaves every write under 45.

On real processes, one host of eight threads had one committer after 5 s at a rate of 1,200, and four after 9 s at 30,000, with 204 moves. After 23 s at 100 it was back to two. No request failed or was answered wrongly, and no generation ended.
That was a debug build on a machine with a load of over 100, which the 30,000 overloaded, so its waits say nothing.

This is `scripts/bench rate-mirrored --rates 50000` on a quiet machine, with a release build and the disks in memory, in three runs of 5 s:

| Committers | p50, ms | p99, ms | µs a write |
|---|---|---|---|
| One | 35.0, 34.8, 34.7 | 56.9, 55.7, 56.8 | 67, 65, 62 |
| **By load**, which came to two | 34.1, 34.0, 34.0 | 43.7, 43.0, 43.7 | 70, 69, 70 |

That is 13 ms for about 8% more processor time. The aims of 39 ms and 60 µs are missed. On four cores a host ended about half its runs at 15,000 with two committers, and was not compared with one.

## Wrong guesses

- That the second highest report could stand for every committer's load. After a move, the first to report twice saw the others at zero, and gave its tenants straight back. The host stayed at two committers with one of them saturated.
  A receiver is now judged by its highest report.
- That moves would not show in a p99. In four seconds that had one, it was 55 ms. So a committer is given up only after ten calm seconds, and regular bursts keep it.
