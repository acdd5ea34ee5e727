# Reads beside the trip

## The problem

With full tenants on a cloud's volume, the peak's p99 had been timed at [63 to 112 ms, and at 85 to 98 during a refill](disk-budget.md). The aims are 45 and 60. We blamed two things without a trace:
a `SET`'s look for the lifetime that it replaces, and the cold `GET`s ahead of a write on its connection.

## The trace

[A patch](slowest-writes-trace.patch) has each host log every write's arrival, start, end and reply, every commit's seal and durability, and every trip to the disk. It then gives each of the slowest 1% of
`SET`s one cause. It also has a switch for each change below, so that they can alternate in one warm cell. The cell and its load are those of `host-lost`, with the `quick` build.

There were three runs on a virtual machine with 32 cores. Only in the last did it have those cores.

| Run | Cells side by side | Seconds that the cores waited for their host | The writes' p99, with both changes off |
|---|---|---|---|
| 1 | Two, of 5 GB | 1,201 in 164 | 131 to 1,531, and 1,884 on NVMe |
| 2 | Two, of 4 GB | 800 in 233 | 62 to 81 |
| 3 | One, of 3 GB | 4 in 157 | 38.0 to 39.3 |

In the second run the p99 followed the load generator's own lag: 45 ms at a lag of 1.2, and 81 at 3.7. So only the third says anything about waits. These are its loads in order, of 10 s each.
The refill began with the fifth. Disk traffic is that of a host which was not refilled.

| Load | Changes | p50, p99, p99.9 | Reads a second; MB | Writes a second; MB | The slowest 1% waited for: the ledger | An earlier reply | An earlier command | Their own lookup |
|---|---|---|---|---|---|---|---|---|
| Peak | Off | 34.5, 38.0, 39.7 | 878; 19 | 271; 15 | 63% | 20% | 4% | 10% |
| | On | 34.8, 38.1, 40.0 | 788; 17 | 250; 12 | 88% | 9% | Under 1% | 1% |
| | Off | 34.8, 38.1, 39.6 | 886; 18 | 260; 12 | 38% | 22% | 17% | 20% |
| | On | 34.6, 38.0, 40.4 | 921; 20 | 257; 12 | 81% | 14% | 1% | Under 1% |
| Refill | On | 34.9, 38.6, 40.5 | 2,088; 72 | 327; 14 | 74% | 14% | 5% | 4% |
| | Off | 34.9, 39.3, 46.3 | 1,720; 62 | 390; 15 | 28% | 13% | 26% | 14% |
| | On | 34.9, 38.6, 40.5 | 1,638; 67 | 414; 16 | 77% | 11% | 4% | 4% |

A write's "own lookup" includes that of a `GET` in its batch. No request failed. An append to the log took 1.7 ms, and 3 to 10 at its p99. Commits were durable after 8 ms, and 13 to 15 at their p99,
so the log's sync and the mirrors stayed inside the trip. Under 1% of commits were bare.

**This cell meets both aims with or without the changes.** Its p99 is that of empty tenants. The earlier figures came from three cells of 5 GB on ten cores each, just after a cold restart, whereas this one had 12 s of load first.
We have not told apart what the cores, the size and the warmth each add. No cell was aged, and none was near 1.2 TB.

## What was built

| Change | What it does |
|---|---|
| A value is read beside the trip | `GET`, `HGET` and `LINDEX` take their place in the order once they have found their value's pointer. The value is read while the ledger confirms the read, and while later commands run |
| Fetching on arrival | While a command waits for the disk, each one that arrives behind it is fetched for at once. Before, only those that had already come were, and the cold one waited for their reads too |

The first halves the trips that hold a connection up: from 16,200 and 16,600 in a load to 7,600 and 7,100. In the second run it did so by itself (21,300 and 21,600 to 9,800), and the other change alone left 20,800, as it should.
Together they took the disk out of the tail, as the last two columns show. That moved the p99 only during the refill, by 0.7 ms, and the p99.9 by 6, in a single load. **Neither was timed by itself on a quiet machine.**

They are kept because they matter more as the disk's queue grows. The seeded tests in `checks/sim/tests/trips.rs` show it: a disk that stalls for three quarters of a trip adds nothing to a `GET` or to the write behind it.

## Options

| Option | Verdict |
|---|---|
| Put off the whole `GET`, on a snapshot of the tree | Not built. Expiry must be judged at the read's place in the order, and a key that ends within the trip would need a second run. A reply's size would be unknown when its memory is charged. And a short reply would miss the docket, so a failover would fail reads that it now answers |
| Put it off, and make its key's writers wait | Not built. Time goes on meanwhile, so a pipeline could find a key expired and then alive |
| **Put off only the value** | Built. Every decision stays in the transaction. A leaf that is not cached still holds its connection up |

## A `SET` that reads nothing was not built

In the first run, a load of only `SET`s, half of them with lifetimes, made **6 trips to the disk in 15 s, among 54,000 writes.** With as many `GET`s it made 30,578. That cell's preloaded keys have no lifetimes, so it flatters `SET`.

Where every key has a lifetime, a cold `SET` reads one leaf, which `a_set_reads_one_leaf_for_the_lifetime_that_it_replaces` counts. That costs it about 1 ms on this volume, and a pipeline's lookups now overlap.
A blind `SET` would save that millisecond. It would save no read, since the fold must still find the old row of `Due`, and a replaced collection's members. [The design](fewer-reads.md#what-was-not-built) also needs a mark
that tells a replaced header from a renamed one, which is a new format. A lifetime stored with its value would save a cold `GET` one leaf in two, and remains worth building for that.

A cell whose preloaded keys have lifetimes is still not measured. The second run tried one, and its preload gave up on 1,863 keys of 5.4 million, with one tenant out for 8.6 s at the end. The machine was starved, the
changes were off, and the logs were not kept. The cause is unknown.

Seven smaller preloads on starved hosts, of 80 to 300 MB, did not repeat it. With half the keys expiring they took 1.5 to 1.8 times as long, and none gave up a key. The nearest had its hosts stopped at random for three quarters of the time:
its largest tenant was out for 4.3 s right after the preload, against 1.4 s for any tenant without lifetimes. The generator leaves a host that is silent for 1 s, which is also how long the sweeper may hold a bulk writer. That those two meet is a guess.

## Wrong guesses

- That the disk was the tail. It was saturated in 2% of the peak's spans of 50 ms at most.
- That cells side by side on separate cores are independent.
