# The ledger's speed, and its elections

Figures are single runs of `ledger-bench`, 4 s each, on an otherwise idle 32-core virtual machine, with all three
replicas on one disk and the hosts on the same machine. docs/performance-fleet.md has the current ones.

## Rounds under way

The guess was that few rounds are best: batches pile up behind them, so entries are large and cheap. Commit 82bac5b has
three, of up to 2,048 writes. The other rows change only `MAX_ROUNDS`.

| Rounds | 3 hosts, 3,600 anchors/s: p50, and replicas' cores | One group, 40,000 tenants, flat out |
|---|---|---|
| 1 | 1.64 ms, 1.7 | 208,000/s (from 300 hosts) |
| 3 | 1.49 ms, 2.5 | 311,000/s |
| 6 | 1.36 ms, 2.5 | 431,000/s |

A full round passes through encoding, two links, a sync and applying, one after another, so three rounds left most of
those stages idle. It became eight rounds of up to 1,024. At a low rate the cost is per entry, about 0.7 ms of processor
over three replicas, and most of the leader's share is the kernel waking threads.

## Smaller things

| Tried | Result |
|---|---|
| Hold commit notices for the next entry, rather than send each at once (b9ca4a2) | 2.50 against 2.66 cores at 3,600/s, and the same p50. Kept, though the gain is small |
| Apply the leader's own commands without parsing and hashing them again | Halves the leader's samples in BLAKE3, all from the one task that applies. Kept |
| Touch each entry's heads in a short loop first, so that cache misses overlap | About 530 against 690 samples in those functions, of some 7,000, on a busy machine. Not worth its obscurity |
| Overwrite a zeroed log file rather than append | A sync's median is 0.48 against 0.51 ms on this filesystem, which has no journal (busy machine). Built later: see below |
| One runtime thread for a replica rather than four | 1.34 against 1.49 ms, and 1.9 against 2.5 cores, at 3,600/s. A small fleet can use `--threads 1` |

The first run at 300 hosts showed a p50 of 30 ms with one group and 45 ms with four, whatever the ledger's settings. The
benchmark had all 300 hosts on one runtime, and was largely measuring its own queue.

## Elections are ours, not openraft's

openraft campaigns after its lease plus a time-out, both set by one pair of numbers. Short enough for a 500 ms failover,
they would fire whenever a loaded machine stalls a follower. They also cannot honour R19's floor. So its timer is off, and
a watchdog calls for the pre-vote. It can use what openraft cannot see: a killed process closes its links, which is worth a
shorter wait than silence is, and a follower that did not run has not been listening.

openraft also refuses writes when no quorum has answered within that lease, 120 ms. Passing that on would make 300 clients
resend at the worst moment. The leader instead waits for a ReadIndex and proposes the same rounds again, in order.

## Clients keep a link to every replica

Following a redirect costs a TCP and a TLS handshake and a greeting: three round trips, 90 ms, on top of the election. And a
hung leader sends no redirect. With idle links open, the new leader announces itself, and the first resend is half a round
trip later. The price is 900 mostly idle links for each group at 300 hosts.

## The log is written ahead

A sync after an append is three requests to the disk: the data, the inode and a flush. After an overwrite it is two. On bare
files, nine at once, that was 0.39 against 0.26 ms. The earlier trial in the table above had been lost in a busy machine's noise.
With `aaffaee`, at the peak of three hosts, the mean wait for the ledger went from 31.74 to 31.44 ms. Under 57,000 anchors a
second a replica's mean sync went from 0.32 to 0.16 ms.

Reading needed no change, since zeros are a torn frame, and a torn end of the last file is dropped. The zeros stop at the size
at which a file is closed, so in any other file they are still damage.

## The tail was the allocator

At 60,000 anchors a second the p99.9 was over 20 ms, with the files in memory too. The first guess was the volumes, 32 MiB that
all replicas write at the same moment. A profile showed threads standing for 5 to 10 ms in page faults and in `madvise`: each
volume frees about 100 MB of records, mimalloc gives that back after a second, and the next volume faults it in again. In a virtual
machine the host takes such memory back too, so a fault costs some 15 µs.

`ledger-bench --hosts 8 --tenants 6667 --rate 60000`, 12 s each, at `868eeb9`:

| | p99 | p99.9 | A replica's memory |
|---|---|---|---|
| As it was | 4.4 ms | 22.7 ms | 298 MiB |
| Volumes in pieces of 512 KiB with a pause, and freed in pieces | 2.4 | 24.4 | 274 MiB |
| And memory given back after 20 s | 2.0 | 3.0 | 335 MiB |
| And never (`c75efcc`) | 2.7 | 7.6 | 333 MiB |

The run was too short for the 20 s to come round, so the last two rows did the same thing, and their gap is noise. An enclave
gained little from it (p99 46.8 against 47.0 at 100,000 writes/s, p99.9 57 against 63) for 150 MiB more.
The benchmark itself had huge pages on, unlike the product, and each of those faults took 8 ms.

The program then moved to jemalloc (see `redis-speed.md`), which left that setting without effect. The same load for 25 s, in memory:

| jemalloc | p99 | p99.9 | A replica's memory |
|---|---|---|---|
| Its defaults | 6.7 ms | 11.6 ms | 291 MiB |
| Never gives memory back | 1.6 | 2.3 | 456 MiB |
| **Gives it back on threads of its own** (kept, for every process) | 1.7 | 2.5 | 264 MiB |

## Fewer rounds under a middling load

With eight rounds a leader at 57,000 anchors a second made 4,400 entries a second, and with four 3,000. The waits were the same
within the gap between machines, so four won on packets. But on a disk whose sync takes 2 ms, four cost 0.6 ms of mean wait. So a
round that is full, or comes 0.4 ms after the last, may still be one of eight.

## A boot's fences share messages

Each tenant's fence leaves when its own region has opened, and the link's pace is far shorter than a boot. Now fences that follow
another within 25 ms wait, unless some other call is leaving. 76 hosts that restarted with 10,130 tenants sent 298 messages in 3 s,
against 138 in the 3 s before.

## Not settled

- Each replica takes a TLS handshake from every host for each of its groups, on the threads that serve anchors.
- An append on an idle ledger takes about 1 ms beyond the round trip. It passes a sync and a dozen wake-ups.
- A read shares its link and its rounds with writes, so it waits for their syncs. A lane of its own would save about 0.5 ms, and
  2 ms on a slow disk, for twice the replies. It was not built.
