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
