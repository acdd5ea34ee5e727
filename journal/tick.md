# The tick

## The problem

At `fd6e830` a write queued three times: for its pair's gap, for the log, and for the ledger's gap of 130 µs for each host, which is 9.4 ms under 72 hosts. Each queue had its own
timer, and the three did not line up, so a write could miss all three in turn. The anchor then crossed a channel to the ledger's driver, and its answer another on the way back.
A bare skeleton with one tick of 3 ms had a p99 of 36.5 on machines where the product had 45 to 47.

## The design

[The manual](../docs/internals/write-path.md#the-committer) has it. These were the choices.

- **Witnesses have links of their own,** which the committer reads and writes. Moving the old links there would have put leader elections and probes into the committer. The price is three more
  connections for each host and group, and a pipe that must be polled to stay alive.
- **The leader gets no copy** unless the witnesses decline a call, are late or are too few. Its batches fell from 6,000 a second to 36. Falling back at the first refusal was dropped: one
  lagging follower would have sent every anchor to the leader. A call falls back only once a majority is impossible. An anchor follows its predecessor to the leader only if that one was itself declined,
  or a busy tenant would stay there for good.
- **A batch speaks when most of it is durable.** Waiting for all lets one large commit hold up the rest. Speaking at the first makes stragglers of the rest when one tenant has a quicker mirror.
- **A straggler goes with the next batch, and not at the next tick.** With one message for each tick, a straggler would use that up, the new batch would wait a period, and so on for ever.
- **Requests do not wake a busy committer.** It sleeps until its tick. A commit that becomes durable wakes it through a list of its own.
- **The tally stayed where it was,** behind its lock in `mirror`. Catching up, comparing and bulk transfers all use it from other tasks. It is 0.4% of a host's profile, and its ranges 0.7%.

## What each step gave

72 hosts on 18 virtual machines of 8 cores, one group on 3 more, a real 30 ms, 1,200 writes/s a host. Each figure is one run of 10 s. **The machines were noisy in all these sittings,** so compare
only within one, and read the median and the processor time before the p99. Processor time is a host's, in µs for a write and its read.

| Sitting, and its skeleton | Build | Load | p50 / p99 | µs | A replica's cores |
|---|---|---|---|---|---|
| First: 34.4 to 35.4 / 42 to 56 | `fd6e830` | With reads | 45.9 / 73.0 | 684 | 2.3 |
| | The tick and no second copy, with the old replica and its gap (`b2bee3d`) | | 42.0 / 56.2 | 527 | 1.7 to 2.0 |
| | And [the witness loop](witness-loop.md), whose first gap was 11 to 15 ms (`7d4c305`) | | 45.0 / 59.3 | 482 | 0.9 to 1.3 |
| | The same, with no gap for the network's queue | | 43.7 / 67.5 | 513 | 1.1 |
| | The last, with a gap of 3 ms | | 44.2 / 68.2 | 628 | 1.2 to 1.4 |
| | The last, with folders synced every 16 s | | 42.7 / 61.8 | 590 | 1.4 |
| | A gap of 3 ms, and one thread for a host | | 43.6 / 65.6 | 560 | 1.2 to 1.6 |
| Second: 39.8 / 73 to 84 | With [the majority's time](majority-time.md), a gap of 4 ms, one thread | With reads | 47.0 / 83.4 | 546 | 1.2 to 1.4 |
| | The same | The mix | 48.6 / 92.9 | 572 | 1.2 to 1.4 |
| Third: 37.0 to 38.1 / 52 to 60 | `fd6e830` | The mix | 80.3 / 202 | 683 | 1.9 to 2.3 |
| | The mended gap, and a first form of [the crew](../crates/machine/src/crew/mod.rs); two runs | | 44.4 to 45.2 / 71 to 76 | 607 to 624 | 1.3 to 1.6 |
| | The same with one thread for a host; three runs | | 43.0 to 44.3 / 72 to 79 | 549 to 558 | 1.2 to 1.4 |
| | Two threads, and three groups on the same three machines; four runs | | 44.8 to 46.1 / 73 to 86 | 637 to 647 | 2.1 to 2.5 |

[The fleet's page](fleet-0.4.0.md) has the finished build.

## Wrong guesses

- **That a tick may seal for a whole period.** With one copy at 100,000 writes a second, the committer then heard of each sync late, which lengthened the period to its bound. The p99 went from 48 ms to 57.
  A tick now sends what it has after the witnesses' gap or 250 µs, and the next follows at once (`b0514a4`). That fix has not been timed.
- **That a shorter gap is quicker once the replica is cheap.** From a period of 15 ms to one of 3, the wait for the tick fell by 6 ms, and the wait at the witness rose by 4. Its loop was at three quarters of a
  core, and took 2 ms a turn.
- **That more groups on a machine help, since each has a loop.** A question was held 1.4 ms in place of 2.0. But each loop asked for a shorter gap, the machine's one tunnel took half as many messages again,
  and a bare echo slowed by 2 ms.
- **That a link's two gaps should add.** They did at `fd6e830`, where the replica's was fixed. Now both grow with the same load, so the longer counts. The two forms were not timed against each other.
- **That hosts with no witness to ask need no gap.** When Raft fell 50,000 anchors behind and the witnesses declined everything, the gap went to zero, and 72 hosts sent the leader 5,300 batches a second.
- **That general calls could wait a sixteenth of a round trip.** A test showed that this holds one call behind another, so they keep the 128th that they had.
