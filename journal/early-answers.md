# Early answers

## The problem

A Django page with six Redis calls and five queries took 15 ms locally, and 50 ms with everything in one `keelbox run`, which allows one instance. With the database in a run of its own it took 371 ms,
and with the application in a run too, 755. An RQ worker did 1.4 jobs a second, against 49. Each dependent request paid its own trip to the ledger, though nobody outside had heard its answer.

[The manual](../docs/internals/early.md) has the design. The rule is R39.

## What the model found

The first wording gave each answer the position at which the reply gate would have released it. A small model broke that in six ways, and `checks/model/src/early/` keeps each as a flaw, with six more shortcuts.

| The first wording | The shortest way to break it |
|---|---|
| A position is covered by the keys that it looked at | The web server increments, and tells the database. The database looked at no key, so a confirmation lets it speak |
| A key taken for alive binds the run's changes | It increments because of a key that has expired, and that is anchored |
| It binds the run's commands too | It tells the database, which is not bound |
| Only the old owner says that a position was covered | A move loses that notice, and so kills a run |
| The run checks the generation when it dials | Its stream slides into the next generation, as on a boot in place |
| A successor calls a position covered if all that it saw is anchored | A replaced owner's stale answer saw nothing that is missing |

The model in the repository is of what was built: only a mark covers a position at a successor. That is stricter than the rule, which would accept any later commit.

## The choices

Only the winners were built. The others lost on the reasons given.

| Question | Options | Why one won |
|---|---|---|
| What is a position? | A generation and a commit's number on every message; or only the generation, once for each connection | The second. A barrier that is sent after an answer runs after it, so within a generation the order of the stream says all that a number would. Binding the connection is also stricter than checking each message, and no message carries a position |
| How does a successor know? | From the fence's version; or from a mark in the region | The fence tells only of the generation just before, and a move can be followed at once by a change of mirrors. The mark needs no new format: it is a key in the space that a restore leaves out |
| Where is the Redis conversation? | At the host, on a TLS connection for each client; or in `keelbox run` | RQ opens a connection for each job, and a login costs a round trip. A conversation at a host also ends when that host stops. In the run it needed 200 lines of driver, and the tunnel was reused whole |
| Who numbers the bytes between runs? | Each connection; or one channel for each pair of runs | With a number for each connection, a resent opening can arrive after its connection has been forgotten, and run a request twice. A channel is numbered by the run that is called, so either end may forget it |
| How does a run restart? | A supervising parent; or executing itself again | The sandbox must be forked from one thread. Executing again keeps the process id and the listeners, and leaves the other runs' path as it was |

The price of the first two: after a crash, a run is killed if it had not *heard* that its position was covered, even if the commit did get anchored. That widens the window by half a round trip.

Not built: letting a run whose positions rest only on volumes outlive a crash, by waiting for its peers to resend their changes. The first model found it sound. A web server nearly always has a position
that rests on the records too, so it would spare only the database.

## What was wrong at first

All were found before any release, and all but one by reading.

- **A lane's end was only a reset of its stream.** Requests that the owner had buffered could still run, after their client had been told `UNKNOWN` and had written again. Each lane now has a token that its transactions check.
- **A relay that stopped cut its runs' connections.** No program was killed, but a busy one got `UNKNOWN`. The relay now closes its way to the owner first, and the owner's last word says what has run.
- **The tunnel trusted its peer,** which had always been another enclave. A run is the tenant's own, so the owner now checks each batch's shape, ignores its bills, and refuses credit for bytes that have not left. A test sends it random batches.
- **Each lane was charged its whole window.** So 2,000 idle connections did not fit in a share. This one was found by `valkey-benchmark`. A lane is now charged what it holds.
- **A `SUBSCRIBE` showed in `PUBSUB CHANNELS` at once,** with a name that might rest on a lost answer. It now waits to be covered.

## The checks

The simulator's programs append unique numbers to a list and two files, and keep account of all that each has heard, directly or not. Whatever passed a barrier or is in the final logs must rest only on those logs.
Each of five planted bugs is caught. The first harness left its logs on the disks, and under one seed of 97 they passed the size that the last check allows a folder. It now deletes them, as the other programs' does.
With that, 120 seeds of planned changes lost no program.

## Figures

These are hints only. They are from a development build, on twelve shared cores with a load average near 80. The ledger was 30 ms away.

| Case | Before | The bare machine | At the owner | Through a relay |
|---|---|---|---|---|
| Dependent `INCR`s a second | 15 | 27,800 | 5,400 | 2,900 |
| RQ jobs a second | 1.4 | 49 | 30 | 26 |

The page took 52 and 58 ms in two runs, from two instances of which one was relayed, where everything in one run took 42 both times. After the owner was killed, every instance served pages again in 1.05 and 1.4 s.
An `INCR` took 37 µs of processor time in the run and 65 at the owner, with one switch in each, and its median wait was 71 µs. So the rates above are mostly the wait for a core.

That a page takes one trip is a count, and does not depend on the load: with the ledger 300 ms away it took 320 ms, and 330 through a relay.
Each reply of PostgreSQL's waits for one round of the collector, since it has files open for writing. Those rounds took about 1 ms of processor time for each page. The collector's usual rest of 1 ms would have
come between every two queries, so after such a round it rests only as long as the round took.

## Hand-offs

A page was traced with `perf`, which slows it. A Redis call wakes four threads in turn: the run, the owner, the run and the program. A query of PostgreSQL in another run wakes twelve, three of them for the collector's round, which took 0.3 to 0.5 ms.
A relay adds two to each. No timer lay on the path. The round cannot be skipped, since Linux does not tell FUSE which files are mapped.

`early-spinning.patch` has the variants that were tried, with a script that times them. These are `INCR`s a second from a development build, on four cores that were never idle.

| Variant | At the owner | Through a relay |
|---|---|---|
| As it is | 4,280, 5,060, 4,090 | 2,500, 2,780, 1,840 |
| The run has one thread | 4,050, 4,700, 5,310 | 2,480, 3,930, 2,130 |
| That thread also spins for 200 µs after each piece | 3,650, 5,930, 6,970 | 2,270, 2,280, 2,500 |
| It yields its processor while it spins | 3,340, 3,360, 2,970 | 1,900, 2,220, 2,460 |
| The same, for 600 µs | 2,040, 1,810, 2,190 | 1,840, 1,530, 1,660 |

None was taken. Spinning is meant to save the waking of an idle processor, and it has not been timed on an idle machine.
