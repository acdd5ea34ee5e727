# A greedy tenant in the hostile host

## The problem

One tenant could stop a host with a costly `SCAN` or take gigabytes with a small transaction, and failover then carried it to the next
host. Each such fault had been found by hand. Fixing the known ones says nothing about their siblings.

## The design

An abuse is data: some bytes, a number of connections, what the client does after sending (repeat, stall or hang up), and how it
reads (everything, slowly or nothing). The known faults are a few of these. The rest are drawn from forms such as `MSET kv...`, with each
size either at its limit or spread evenly over the orders of magnitude below. All connections share one buffer, so the attacker stays small.

It runs on threads of its own, or the neighbour's waits would measure the attacker's TLS. An enclave that passes its cap is restarted at
once, since it may go on to take the whole machine. The neighbour's p99 is printed and never asserted.

## What it found

| Build | Result |
|---|---|
| Before shares | In 4 episodes, 2 passed the memory cap, and the neighbour's p99 reached 15 s |
| With shares | In 18 episodes, at most 290 MiB. In 3, the neighbour's requests or new connections timed out. All strangers stood in one queue for the processor, so a login waited behind the whole flood. New connections now go first |
| Later, in a round of every fault | With six tenants filling the host's memory, the neighbour's tiny S3 uploads got `TRYAGAIN`. Charges that cannot be refused had filled the part that is kept for small tenants. That part is now set aside |

The machine was heavily loaded in those runs, so their waits say little. On a virtual machine of its own, three episodes of seed 1 gave the
neighbour no error, a p50 of 43 to 47 ms and a p99 of 90 to 109 ms, against a bar of 50 ms.

## Why the neighbour's p99 missed the bar

There were two causes: one in what the test counts, and one in the product. Every figure below is from a shared machine of 32 cores with
a load average of 35 to 85, with the fleets on tmpfs and the ledger 30 ms away. Each is one short run, so trust only large differences.

### The test's p99 is that of a request with two round trips

Two of the neighbour's eight clients use S3, and every other request of theirs is a presigned S3 `PUT`, which takes two round trips to the ledger by design. So the p99
of all its requests cannot be under 60 ms. With a temporary four seconds of no abuse before each episode, it was already 79 to 101 ms.
The test's workload is unchanged, and it now prints each kind of request too. Waits are p50 / p99, in ms:

| Episode | All | `SET` | S3 `PUT` |
|---|---|---|---|
| No abuse, the best and worst of three | 38 / 79, 42 / 101 | 38 / 64, 43 / 66 | 74 / 88, 81 / 115 |
| The three abuses that followed | 53 / 136, 53 / 290, 62 / 147 | 53 / 80, 54 / 331, 63 / 101 | 104 / 496, 96 / 496, 118 / 183 |
| Later, with both fixes below: unread large commits on one connection | 33 / 69 | 33 / 43 | 66 / 77 |
| The same build: 4,000 strangers and `KEYS` | 46 / 101 | 49 / 84 | 81 / 148 |

So `SET` misses the bar there too under some abuses. The first three wrote no large commits, and the fix below does not concern them. Their
cause was not isolated. An enclave in this test has two threads, so one slot for all requests, and its links pass through the test's proxies.

### Large commits held up the link to the mirrors

Here one quiet tenant of a default fleet was measured, while a Python client abused another tenant of the same host. A second fleet with no
abuse ran the same benchmark at the same moment, as a control for the machine's noise.

```sh
keelbox dev --dir DIR --tenants 12 --ledger-rtt 30ms
keelbox bench --cluster DIR/cluster.json --first-tenants 1 --total-rate 200 --burst 1 --duration 6s --warmup 1s
```

No request failed and no answer was wrong. Before the fix:

| Abuse | Connections | p99 of writes, ms | Control |
|---|---|---|---|
| None | | 41 | 41 |
| Transactions of 600 costly `SCAN`s | 4 | 46 | 47 |
| `CONFIG GET` of a 1 MiB pattern | 16 | 63 | 52 |
| `MGET` of 60 large values | 16 | 41 | 41 |
| XML bodies of 8 MB | 16 | 39 | 36 |
| Unread downloads | 300 | 47 | 38 |
| Strangers with unfinished headers | 3,071 | 42 | 38 |
| Pipelined small `SET`s | 50 | 79; 48 after the fix, on a quieter machine | 47; 39 |
| Writes of 1 MiB with unread replies | 100 | 133 | 48 |
| Transactions of 60 `APPEND`s to large values | 300 | 166 | 41 |

The worst were the abuses that write much. All tenants share one ordered link to each mirror, so a small commit waited behind up to 60 MiB
of another tenant's. A commit of over 1 MiB now goes by the bulk link (5bb362f). If it finds no room there, it is a gap, which is filled
in pieces. The two builds in turn, with the control's p99 in brackets:

| Abuse | Before | After |
|---|---|---|
| `APPEND`s | 161 (50), 250 (51), 135 (36) | 68 (42), 81 (41), 37 (33) |
| Writes of 1 MiB | 363 (47), 180 (43), 85 (44) | 70 (45), 59 (42), 37 (34) |

The bar was met in the last pair, when the machine was least busy, and missed in the others. It has not been measured on a quiet machine,
nor with a control on a real disk, where large writes also compete for syncs. A bulk loader that offered 400 MB/s got 409 and 415 MB/s before, and
393 and 386 after. Its own p99 was 57 and 404 ms before, and 1,271 and 177 after, so the change may cost a heavy writer something.

One run of these also failed: 4,000 strangers with unfinished headers had 76 of the neighbour's connections reset, the first at its login.
That build closed the stranger that had sent the most, which can be a login. With a08c620, which closes the oldest, the same seed passed.

## Wrong guesses

- "No tenant changes generation" was too strong: placement moves tenants for balance, and brings them home. Only tenants that were placed by hand are judged.
- Six tenants with 4,000 connections each used up our own descriptors, and the neighbour reported that as the fleet's error.
- A clock past the year 9999 was expected to change nothing. The HTTP library cannot format such a date, and the connection closes. A host can
  close connections anyway, so that is allowed, and the files are probed again once the clock is right.
- The committer was suspected of waiting for a greedy tenant's transaction. It waits at most 100 µs for a region's lock, and then seals on
  another thread. Failing a generation does still wait for that tenant's running transaction; that was read in the code, and not measured.
- The first runs had no control, and showed 200 ms with no abuse running. On a shared machine, a p99 alone proves nothing.

## Still failing at `a676677`

Four runs of the hostile host ran at once, beside the simulator, at a load of about 60 on 32 cores. Seeds 3659942945 and 3801550330 with three copies, and
2857371580 with one, broke the fifth promise; each is replayed with `--duration 150s`. In the first two the neighbour's logins timed out beside strangers
that guess secrets. In the first and third a tenant had "booted again". The logs of the two that were read show changes of holders after the move that sets the episode up,
and no takeover. Whether the check should allow those has not been settled, so it is unchanged.
The fourth run passed its first round, and in its second, seed 1372123210, one login of the neighbour timed out.

Both were later settled: see [the flood of logins](door.md).
