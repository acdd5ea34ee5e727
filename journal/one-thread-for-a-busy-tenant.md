# One thread for a busy tenant

## The problem

Commands that read before they write ran at [0.2 to 0.4 of Valkey's rates](cost-of-collections.md). The aim is 0.7 for the worst. Such a command keeps its tenant's lock from its first lookup to its end.
In profiles, waiting for that lock was the largest item: 8% of a host's time under `SET EX`, and 18 to 20% under pops and scripts. The lock also went to another core for each transaction, and the region's state with it.

## What was tried

| Change | What it does |
|---|---|
| A **desk** | A write that finds another such write running joins a line. One task of the tenant's serves that line, so the state stays in one core's cache, and the other threads go on parsing and replying |
| Recent lookups | A region remembers what its tree last said of 32 keys, for transactions that hold the lock. Most are a collection's kind |
| [Reading a backlog ahead](pops-read-ahead.patch) | A spare thread brings a list's next elements into the cache |

These are thousands of commands a second, with the commands and clients of `command-rates` and `script-rates`, in the order in which they ran. The build was `quick`, with [a switch for each change](slowest-writes-trace.patch),
on a quiet virtual machine with 32 cores. **Each load lasted about 1 to 2 s, and `valkey-benchmark` ends on a quarter of a second, so a figure moves in steps of 12 to 33%.**

| | `SET EX` | `HSET` | `RPUSH` | `LPOP` | `SADD` | `SPOP` | `ZADD` | `ZPOPMIN` | A script of one call | Of ten |
|---|---|---|---|---|---|---|---|---|---|---|
| None | 59 | 79 | 94 | 94 | 65 | 56 | 34 | 55 | 22 | 10 |
| The desk | 67 | 79 | 117 | 94 | 128 | 78 | 55 | 90 | 49 | 13 |
| Recent lookups | 67 | 94 | 116 | 68 | 78 | 56 | 39 | 68 | 28 | 11 |
| All three | 78 | 94 | 117 | 117 | 98 | 78 | 46 | 90 | 48 | 16 |
| Valkey | 156 | 155 | 155 | 232 | 190 | 98 | 135 | 134 | 95 | 26 |
| None | 59 | 94 | 117 | 59 | 78 | 49 | 39 | 55 | 28 | 11 |
| **The desk and recent lookups** | 79 | 94 | 117 | 94 | 128 | 78 | 55 | 90 | 49 | 16 |
| That, over Valkey's | 0.5 | 0.6 | 0.8 | 0.4 | 0.7 | 0.8 | 0.4 | 0.7 | 0.5 | 0.6 |

- **The desk is most of the gain:** 1.4 to 2 times for sets, sorted sets and the short script.
- Recent lookups gain about one step, which is little more than the noise. Beside the desk they raised `SET EX` and the long script in both runs, so they are kept. We cannot say why `SET EX` should gain.
- Reading ahead gained `LPOP` one step in one run. That is too little to go by, so it stays a patch.

**The aim is missed.** The worst are `LPOP` and `ZADD`, at 0.4. Plain `SET` does not use the desk, and was not timed again.

## What it costs

A tenant with only plain strings never uses the desk, except for scripts. For the others it is a short lock, and a change of threads only when two writes meet. The simulator has one thread, so it never forms a line.
Unit tests and the tests with real clients cover that.

Those in line are hidden from the scheduler and from their own timers. At first that [hid a flood](bugs/B2500-a-flood-in-the-line-was-never-refused.md), [let readers starve them](bugs/B2501-a-tenants-readers-starved-its-writes.md)
and [ran some late](bugs/B2502-the-line-ran-writes-after-their-deadline.md). The figures above are from before those fixes. A host of two threads never forms a line either, and most tests' hosts have two.

## What is left

- A third of `LPOP`'s time under the lock goes to reading and checking its value.
- `SET EX` writes each key twice. Storing when lifetimes began takes 16% of the host's time, nearly as much as the commands themselves, and two thirds of that is the scan of `Due`.
- `ZADD` rewrites a node on every level of its counted tree.

## A trap

On tmpfs, a read that must not wait always fails. Every value that is not cached then takes a dry run, and `LPOP` took 298 µs where it takes 30 on a disk.
