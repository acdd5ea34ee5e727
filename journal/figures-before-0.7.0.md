# Older timings from the manual

These left the performance page when it came to give one build's figures. They are for release 0.4.0, in which commits did not ride, unless a commit is named.
All are from a virtual machine with 32 AMD EPYC cores that ran nothing else, with loads of 2 to 12 s on nearly empty tenants.

## Waits

There are three hosts of 133 tenants, with three copies, unless a row says otherwise. About 15% of the writes come in bursts at three times the rate. A figure is the range of three runs of 5 to 12 s.
Waits are in ms, and the floor is 30.7. `peak`, `many-hosts` and `small-hosts` are for commit `9727ebfc`, `relayed` for `01576056`, and the rest for `605eb053`.

| Case | Writes/s on each host | p50 | p99 | A host's µs for a write and its read |
|---|---|---|---|---|
| `one-client` | 10, from one client | 31.5 to 32.0 | | |
| `peak` | 1,200, and as many reads | 33.0 to 33.2 | 35.2 to 35.7 | 463 to 508 |
| `slow-disk` | The same, with syncs of 2 ms | 34.8 to 35.1 | 37.2 to 38.0 | 476 to 538 |
| `mix` | The peak, with lifetimes and S3 objects | 33.3 to 33.7 | 36.2 to 37.2 | 617 to 704 |
| `relayed` | The peak with lifetimes, and every connection relayed | 33.6 to 33.7 | 36.1 to 36.2 | 662 to 699 |
| `many-hosts` | The peak with lifetimes, on 18 hosts | 34.6 to 36.9 | 42.0 to 45.8 | 520 to 572 |
| `small-hosts` | 10,000 with reads and lifetimes, on four cores each | 35.3 to 36.6 | 51 to 78 | 207 to 229 |

Under `overload`, 100 quiet tenants with one copy have a p99 of 87 ms, while 33 others get a million writes a second.
Three hosts that share four cores, and are offered 200,000 writes a second each, acknowledge 267,000 in all (`flooded`).

![The p99 of a write against one host's load](latency-0.4.0.svg)

The plot is the case `curve`: one loaded host on 8 cores, for 3 s at each point. With one copy its p99 is 34 ms at the peak, and 59 at 100,000 writes a second.

## Where a write goes

These are from one run of [`roofline`](../docs/internals/roofline.md), at the peak with as many reads.

| Piece | Processor time, µs | Wait, µs |
|---|---|---|
| Encrypt a value; hash it; insert its key | 0.3; 0.9; 0.3 | the same |
| Sign an anchor | 10 | the same |
| Pass a message; one that wakes a thread | 8; 31 | 8; 28 |
| Sync a page; 4 MiB | 118; 826 | 302; 1,781 |

| Mean wait over the round trip, µs | Floor | Measured |
|---|---|---|
| Until it is sealed | 0 | 629 |
| Until it is durable | 359 | 1,146 |
| Until it is published | 368 | 1,484 |
| To and from the client | 56 | 549 |
| In all | 783 | 3,808 |

| For a write and its read | Floor, if all is shared | Floor, if nothing is | Measured |
|---|---|---|---|
| A host's processor time, µs | 32 | 739 | 762 |
| Its wake-ups | 0 | 15 | 7.4 |
| Its syncs | 0 | 3 | 1.3 |
| Its sends; all its system calls | 2 | 12 | 5.7; 33 |
| Its allocations | | | 96 |
| A replica's processor time, µs | | | 132 |
| The fleet's packets | 4 | 20 | 17 |
| The fleet's network bytes | 3,600 | 3,600 | 5,900 |
| The fleet's disk bytes | 5,000 | 26,800 | 23,200 |

On a disk this quick a tick holds only one or two writes, so a write shares little. Most of its cost is syncs, messages and the wake-ups around them.

## Beside Valkey

`set` runs `valkey-benchmark` over TLS, with 256 B values, a million keys, and 1,000 connections with 4 requests each. Keelbox has one tenant, one copy and no
added delay. Valkey 9.1 has `appendfsync always` and `io-threads 4`, and neither encrypts nor anchors.

| | `SET`/s | p99, ms | Processor time for each, µs |
|---|---|---|---|
| Keelbox | 375,000 | 16 | 17 |
| Valkey | 188,000 | 72 | 21 |

`command-rates` has 200 such connections and 100,000 keys. Its loads last 2 to 6 s, so read them to within a seventh. A write that must look its key up keeps
the tenant's lock meanwhile, and so does not spread over cores.

| Command | `SET` | `SET ... EX` | `HSET` | `GET` of a key that expires | `HGET` |
|---|---|---|---|---|---|
| Thousands a second | 179 | 57 | 90 | 208 | 208 |

## S3

`s3-small` puts new objects of 4 KiB on one host, with one copy.

| Load | `PUT`s a second | p99, ms |
|---|---|---|
| The peak | 1,200 | 35.6, beside 34.5 for records of that size |
| 20,000 offered | 19,700 | 49 |
| Flat out | 34,700 | 142 |

## A large tenant

`load` fills one tenant with 2 GB of 100 B records at 292,000 a second. Its slowest second has 196,000, and the host takes at most 525 MiB.
