# Time is what a majority says

## The problem

[The first design](ledger-time.md) had the leader tell the time. It checked its clock against a majority's wall clocks, but ran on its own monotonic clock between them.
That had two faults, and a cost.

- **A racing leader lost writes.** When it was ahead it slowed to half speed, and half of four times too fast is still twice. With that clock for 6 s, keys went up to 4.2 s early.
- **A pause was forgotten.** A gap in the monotonic clock counted only as far as a majority's wall clocks confirmed. With one of those slow and one replica dead, a pause of 12 s counted for
  nothing. Keys lived 12 s late, and those set meanwhile went early when the third replica came back.
- **Whatever needed the time waited for Raft**, and held up its tenant's plain writes behind it. On a quarter of the fleet, a lifetime on half the keys took the p99 from 45 to 47 ms to 49 to 54.

## The design

Every majority holds a right replica. So the lowest of a majority's readings has really passed, and the highest had not when it was asked. The host keeps both ends, and
each answer that gates a reply brings them. No check of one clock against another is needed for safety, only for keeping the two ends close.

That deleted more than it added at the gate. It had a third kind of wait, a second kind of check, and a route that only the leader served. Now every confirmation is timed.

| Choice | Instead of | Why |
|---|---|---|
| A reading is two numbers | One number that stops at the horizon, and silence past it | A stopped number is a false "not yet" (`OneNumber` below). Silence would have made plain writes depend on the time, or needed a second kind of answer. With two, a new start, a lost leader and a jump all just widen the doubt |
| The horizon is the log's time plus a second | A horizon that replicas note from each other, and ask all peers for at a start | That needs its own durable record, to survive all replicas restarting with wrong clocks. A start already applies all that is committed. The price is that "has passed" stops about a second after the last leader, and dated writes about 3 s after. No file format changed |
| A gap in the monotonic clock is believed, and then bounded by the wall clocks | Believing none over 60 ms | Only a right replica must be right now, and for it every gap is true |
| The estimate may fall back; only what was said may not | An estimate that never goes back | A jump of a minute would take two to work off |
| A third answer is awaited only if two clocks differ by more than the question's own round trip | A fixed 25 ms | A slow second answer looks like a wrong clock, and would then have waited for the slowest replica, in just the writes that make the p99 |
| A key in the doubt waits until the request's first `latest` has passed | Asking again for a new reading | A scan of keys with a deadline in every millisecond would always find one in the new doubt |
| A late anchor is made final by a bar, from its owner | Storing the deadline with the witness | The witness's files and the collection stay as they were. A deadline could not have helped there: the leader cannot tell an anchor that a majority kept in time from one that a slow replica kept late |

### An inherited lifetime

The simplest start for a lifetime that a crashed owner left is its successor's "now", bounded by the deadline. But then a key set for 1.5 s outlives a crash of 2 s, which a released test forbids. The log's time at the anchor
is only a lower bound now. So each replica remembers its own `latest` as it applies a chain's anchors, and the successor asks a majority.

That is in memory, so after the whole ledger restarts it falls back to "now", at most 8 s late. The first version did that for every lifetime, and the test of a fleet from 0.2.0 found it an hour late: that release
stored no deadline to bound it. Those lifetimes start by the log's time, which was an upper bound when they were written.

## The model

`checks/model/src/time.rs` has right and arbitrary clocks, restarts, a lagging log, one dated write, a bar and a successor. It combines answers with the product's own `Reading::of_majority`.

| Members, and wrong ones | Questions | Restarts | Log entries | A write | States, with no counterexample |
|---|---|---|---|---|---|
| 3, 1 | 2 | 2 | 1 | No | 528,447 |
| 3, 1 | 2 | 0 | 0 | Yes | 4,280,074 |
| 3, 1 | 1 | 1 | 0 | Yes | 387,521 |
| 3, 3, for the order of times alone | 2 | 1 | 1 | No | 1,498,313 |
| 5, 2 | 1 | 1 | 1 | No | 8,837,995 |
| 5, 2 | 2 | 0 | 0 | No | 36,492 |
| 1, 0 | 3 | 2 | 2 | Yes | 1,127,153 |

Two searches were stopped unfinished after several minutes: three members with a write, a restart and a log entry together, and five members with a write. Twins are left to the witnesses' model, since only answers that name each other's starts are combined.
That model had refuted sending dated anchors to witnesses. It now sends them, and refutes `LateIsFinal` in its place.

Each of these has a counterexample, which a test finds. They were thought of while designing, and the search found no further one.

| Flaw | What goes wrong |
|---|---|
| `OneReplicaTellsTheTime` | A moment passes early |
| `OneNumber` | With the horizon behind, a majority says that a moment long past is still to come |
| `NoHorizon`, `LeaderLogsItsOwnEstimate` | One jump binds a replica for ever |
| `LeaderLogsLatest` | A new start's `latest` is the horizon, so the log's time runs ahead of the truth by a lead at each restart |
| `StartForgetsHorizon` | With all clocks wrong, what had passed is to come again |
| `LifetimeStartsAtEarliest`, `InheritsTheLogsTime` | A slow clock shortens a lifetime |
| `DeadlineByTheLogsTime` | The leader takes a request that came after its deadline |
| `LateIsFinal` | A write is told "no effect", and is then collected from a witness |
| `PublishedIsInTime` | One slow witness keeps a late anchor, Raft collects it, and the owner acknowledges a key that is born expired. So a verdict whose `latest` is past the deadline gives `UNKNOWN` |
| `TellsAnUnstoredStart` | `TTL` tells a deadline from one majority, and after a crash another gives an earlier one. So `TTL` stores what it tells |

**What is left open.** That slow witness can still let in a late write that nobody is told of, and its lifetime is then short. It takes a replica with both clocks behind, in the moment before it next reads its peers, and an enclave whose own clock hid
that its date was 8 s old. The model allows exactly that case.

One more hole is outside the model. A successor's `earliest` can be below its predecessor's, so it could give a new version of an object a date that was already shown. Its first file transaction therefore waits until it has heard a `latest` of its own generation pass.

## The simulator

`checks/sim/tests/clocks.rs` gives a minority of three or five replicas clocks from a tenth to four times the true speed, and up to a year off. It jumps them, freezes them, pauses any replicas for up to 12 s, and kills replicas and hosts.
Clients' answers are judged by the true time, within 50 ms.

| | Before (1cd68a9) | Now |
|---|---|---|
| The racing leader | Keys gone before their time | Passes |
| The pause beside a slow clock and a dead replica | Keys found after their time | Passes |
| Twelve random seeds | Four fail, with both faults among them | Pass |
| 200 seeds | Not run | Pass, with 1,113,314 answers checked |

## Wrong guesses

- **Asking a majority before a batch's round.** It kept an anchor out of the log while the peers were down, and made plain writes wait 51 ms for a new group's first horizon. The question now runs beside the round, and only a deadline waits for it.
- **The half-speed floor ran all the time.** A jump of the monotonic clock threw it to the horizon, from where it took 2 s to come back. It runs only while the wall clocks are behind it.
- **A jumped estimate followed the horizon** for the 170 ms that its replica took to dial its peers again, and stayed ahead into the next replica's jump. The horizon now moves only for an estimate that has been checked.
- **The leader's heartbeat made a time recent.** A leader that wakes with stopped clocks would have had honest hosts date writes 12 s back. Only a majority's reading does that now.
- **"Barred" as the verdict on a late anchor that the bar itself collected.** The storm of witnesses caught it: a rejection whose head has reached the slot means that another record holds it.

## What it costs

On three hosts with 60 tenants, 1,200 writes and as many reads a second for 10 s, on a busy machine:

| | Batches for the leader | Questions to witnesses | Operations declined |
|---|---|---|---|
| Plain | 19 | 9,147 | 0 |
| A lifetime on half the keys, and a tenth of the writes S3 objects | 21 | 7,629 | 0 |

The number of questions follows the tick, and so the machine's load. None of the leader's batches is for a request.

What remained was the sweeper, which stores each lifetime's start in a second write. An average tenant is so quiet that this was often a commit and an anchor of its own. It now waits up to 2 s more for a client's write, and joins that commit.
One host with 133 tenants took the same 1,200 writes a second, once plain and once with a lifetime on half the keys:

| | Commits, plain | With lifetimes |
|---|---|---|
| The sweeper by itself | 12,278 | 13,060, or 6% more |
| Joining a client's commit | 13,860 | 14,133, or 2% more |

Each is one run, and the machine was busier for the first row, so that more writes shared commits by chance. The waits in the second row were 33.1 and 35.3 ms at the median and the p99 for plain writes, and 33.0 and 36.2 with lifetimes. That is a hint, and no figure.
A longer fixed wait would have been simpler, but a crash would then start lifetimes that much late, since it goes by the last anchor.
