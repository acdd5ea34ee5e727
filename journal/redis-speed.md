# Making the Redis protocol fast

## The problem

One tenant must take `valkey-benchmark` SETs (TLS, 256 B, 1,000 connections with 4 requests each) at least as fast
as Valkey with `appendfsync always`, and twice as fast if it can. All of a tenant's writes pass one lock, one gate
and one commit thread, so a pipeline's commands share a transaction from the start: up to 128 take the lock, wait
at the gate and wake their connection once. That had a price: the quota judged their sum (see `bugs-records.md`).

## SET

`scripts/bench-records --runs 1 --requests 4000000`, on an otherwise idle 32-core EPYC virtual machine, with the
two commits in turn and a fresh Valkey 9.1 after each. Rates are in thousands a second.

| Client threads | 940525b | Valkey | 5672ede, which hashes values on the connections' threads | Valkey |
|---|---|---|---|---|
| 8 | 206 | 165 | 273 | 227 |
| 16 | 274 | 198 | 260 | 181 |
| 8 | 260 | 189 | 269 | 189 |

That is 1.2 to 1.4 times Valkey, with a p99 of 23 to 32 ms against its 67 to 83 ms.

The guess behind 5672ede was that sealing, which is serial, set the rate. Hashing was its largest part in the
profile, and is gone from that thread now, but the rate did not move beyond the noise. The guess was wrong: the
commit thread spends about 1.5 µs of CPU on a write, which would allow over 600,000 a second. The change stays,
because it takes work that grows with the value's size off the one serial stage.

Nothing is saturated: the enclave used about 4.5 of its 8 workers, and doubling the client's threads changed
nothing. With 4,000 requests under way, the rate is 4,000 divided by the wait, and the wait is 14 ms where a lone
SET takes 1.6 ms. On a heavily loaded machine the enclave's metrics split a commit's wait into 4.3 ms queued behind
the commit before, 3.6 ms to seal and sync, 0.6 ms until the pipeline's task ran again, and 4.8 ms for the ledger.
That suggests, but does not prove, that the pipeline and the ledger link queue behind connections on the same
workers, and that sealing should overlap the previous sync. Neither was tried here.

## The tenant's lock

It was the lock. At 714c1ca a fifth of the enclave's samples were threads parking on it and waking each other, and the
workers were idle half the time. A transaction held it from its first line, through two B-trees' allocations and cache misses.

| Option | |
|---|---|
| Begin a transaction only when it first looks at the state, and keep the open commit in a hash table | Kept (2006e72). A blind write takes the lock once. Its check for room under the quota is a promise, checked then; if it was false, the transaction runs again. A commit's entries are no longer in key order, which no reader relied on |
| Touch a commit's places in the tail's index before adding them | Kept (b79c099). That step holds the lock, and fell from 3.6% of the samples to 2.5%. No change in the rate was shown |
| A queue of blind writes behind a lock of its own, or one thread that runs everybody's transactions | Not built. Either needs a second path for quotas and watches, and the goal was met without |
| Index the tail only when it is read | Not built. The first read after a bulk load would pay for all of it |

On 12 busy cores with the files in memory, the first row alone took 344,000 and 359,000 SET/s to 603,000 and 604,000.
Waiting for the lock was still about 9% of the samples after it.

On idle 32-core machines with a real disk, in thousands of SET/s, three runs each. The first two rows are from one machine and the
others from another. Valkey ran after each run of its row; the second row's runs alternated with the first's.

| Commit | Keelbox | Its p99, ms | Its peak, MiB | Valkey |
|---|---|---|---|---|
| 714c1ca, 2 million requests | 193, 188, 179 | 32 to 36 | 223 to 242 | 188, 157, 168 |
| 76b5e35 built as f864e30 is, 3 million | 421, 393, 381 | 17 to 20 | 282 to 341 | |
| 02a3ffe, mimalloc, 3 million | 438, 471, 454 | 14 to 16 | 299 to 317 | 205, 172, 205 |
| 76db6e3, jemalloc, before its last rebase and its line on huge pages, 3 million | 513, 472, 512 | 12 to 13 | 209 to 224 | 151, 156, 191 |

Four workers are now slower than eight: 276 to 329 beside the second row. The client is not the limit with its eight threads:
it makes 901 to 966 thousand `PING`s a second, and 16 threads gave 359 to 394. With two it is: 177 to 237, and Valkey 150 to 195.
Why the rate had fallen since `baseline` was not found. It was not bisected, as the lock hid everything else.

## Link-time optimisation and the allocator

On 12 busy cores, with the files in memory. Thousands of SET/s, in turn.

| Profile | Three runs | A clean build, side by side |
|---|---|---|
| The default | 483, 508, 566 | 85 s |
| Thin, four units (kept) | 508, 599, 582 | 112 s |
| Fat, one unit (f864e30) | 521, 618, 599 | 238 s, with its dependencies built already |

| | mimalloc (02a3ffe) | jemalloc (kept) | 714c1ca, with mimalloc |
|---|---|---|---|
| SET/s | 658, 565, 686 | 565, 751, 751 | 312 |
| Peak memory there, MiB | 351 to 361 | 208 to 233 | 271 |
| A host with 100,000 writes/s for 6 s, MiB | 263, 238 | 231, 244 | 280, 267 |
| An idle tenant's copy, KiB | 49, 41 | 32, 36 | 40, 39 |
| A 2 GB `GET`, MB/s | 2,406, 2,511 | 1,912, 2,330 | |

jemalloc's price is that the build needs `make`, and perhaps the last row. Huge pages took 8 to 23% off warm pipelined reads with
mimalloc, added 125 to 145 MiB, and did not raise the SET rate. They stay off, now for the whole process.

## Cold reads

A transaction that misses the cache is run again as a dry run, which fetches one block after another. Nothing in a
single GET shows that, but a pipeline waits for the sum of its reads. Since 05915c7 its keys are shared out over up
to eight dry runs that go side by side. Medians from `scripts/bench-records paths`, after a restart and with the
files dropped from the page cache, on a heavily loaded machine:

| | One read at a time | Side by side |
|---|---|---|
| `MGET` of 100 | 13.9 ms | 5.8 ms |
| A pipeline of 1,000 GETs | 170 ms | 39 ms |

The second column also includes a change to the region that reads short blocks in place.
