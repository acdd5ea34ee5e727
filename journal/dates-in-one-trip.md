# Dates in one round trip

## The problem

In 0.5.0 a write asked the ledger for the time, dated the object at the end of its upload, and rounded `Last-Modified` up. With one writer and no fault:

- `aws s3 sync` skipped a file that was edited during its own upload ([B15](bugs/B15-dates-in-the-future.md)).
- A download looked newer than its object, so `sync` sent it back, without its metadata or over a newer version ([B150](bugs/B150-download-looks-newer.md)).
- Every `PUT` took two round trips, which raised the mixed load's p99 from 38 to 68 ms.

B150's page shows that no rule suits every tool while the header has whole seconds. This one gives up ordering two writers within a second, as MinIO does, and loses nothing for one writer.
[The manual](../docs/files.md#time) states it.

## Decisions

**The date is an estimate.** It is the last reading plus the time since its question left, on the host's clock. Counted from the question, it is never before the request, and ahead by the
question's way to the ledger. The write's own anchor takes the same way, so its answer nearly always shows that the date has passed. Both terms have lost a fraction of a
millisecond, so 2 ms are added. Without them a request signed just after a second's boundary could look later than the estimate, and would ask. The time is heard for each group and not each
tenant, so a quiet tenant on a busy host never asks.

**An upload's start has no deadline of its own.** A commit's deadline bounds how old its date can be, but an upload starts long before its commit. A host could hold the time back, start a
presigned upload, and then let the time through. So a start over 2 s old counts only once an answer of the ledger's has shown it to be at most 8 s early. A slow upload already makes such a read, to judge its signature.

**The dates of removed versions.** An upload can last for days, and must not be dated before a version that was written and deleted meanwhile.

| Option | Why not, or why |
|---|---|
| An entry for each removed name | It uses quota after a deletion, and needs sweeping |
| One date for the tenant | Any temporary object would move every upload's date towards its end, which is B15 again |
| The Bloom filter of 0.5.0, kept for longer | It fills up |
| **One stored date for the tenant, the 1,024 latest names in memory, and an entry for each name that has a multipart upload** | Kept. It is exact for multipart uploads, through any failover. A single `PUT` falls back to a later date after a boot or much churn, and never to an earlier one |

Only the last was built. Parts are removed without a note, since their names never return.

**A restore needs a second of its own.** Dated at the restore itself, an object might share its header with a version that was given up, and would never get a 304. So it is dated at the first
second that no such version can have had, allowing 1 s for a host's clock. The restore then waits up to 2 s for that date, less the time that its copying took. Showing the present until then would
have made a listed date move.

**Old entries keep their header.** Their exact date, rounded down, could equal the header that a client holds for the version before, and give it a stale 304. Marking them all as shared would end
their 304s for good. So their listed date rises to their header, by up to 2 s, once.

## Second trips

They were counted by lines printed from `dates.rs`, under `keelbox bench --rate 150 --reads 0.5 --expiring 0.5 --objects 0.1`: three hosts, 399 tenants and a ledger 30 ms away, in a debug build
on a busy machine. None of 1,428 `PUT`s asked for the time. For 144 the anchor's answer was short of the date, so they waited: 97 for 1 ms, 28 for 2 ms, and the rest for up to 6 ms.

## What it gains

`scripts/bench peak mix --seconds 30` ran three times on each build, in turn, on an idle machine with 32 AMD EPYC cores. Every answer was checked.

| A write's p99, ms | `f171d34` | `b112d516`, with this rule and the other fixes of losses |
|---|---|---|
| `peak`: plain writes and reads | 35.4, 36.1, 35.8 | 36.1, 36.3, 40.3 |
| `mix`: with lifetimes and objects | 68.0, 68.0, 68.4 | 37.1, 36.9, 37.0 |

So the mix is 0.7 ms over plain writes, by their medians. In the run of 40.3 the reads' p99 rose as much, and no stage's median moved. Its cause was not found.

## What it costs

A key that is written twice in one second has a header that matches nothing. [The first design](object-dates.md) rejected that, since it shuts out a writer that locks by date. The alternative was a
header that lies ahead of the listing, which is B150. Such writers must lock by ETag.
