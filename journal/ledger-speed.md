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
those stages idle. It is now eight rounds of up to 1,024. At a low rate the cost is per entry, about 0.7 ms of processor
over three replicas, and most of the leader's share is the kernel waking threads.

## Smaller things

| Tried | Result |
|---|---|
| Hold commit notices for the next entry, rather than send each at once (b9ca4a2) | 2.50 against 2.66 cores at 3,600/s, and the same p50. Kept, though the gain is small |
| Apply the leader's own commands without parsing and hashing them again | Halves the leader's samples in BLAKE3, all from the one task that applies. Kept |
| Touch each entry's heads in a short loop first, so that cache misses overlap | About 530 against 690 samples in those functions, of some 7,000, on a busy machine. Not worth its obscurity |
| Overwrite a zeroed log file rather than append | A sync's median is 0.48 against 0.51 ms on this filesystem, which has no journal (busy machine). Not built. Worth measuring again on one with a journal |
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

## Not settled

- **The wait at peak.** With 300 hosts and four groups nearly every anchor is a message of its own, and with an added round
  trip each message takes up to three timer descriptors. The run fell behind (p50 220 ms, 335,000/s). The replicas used 11
  cores, and the machine's total suggests that the hosts' 16 threads were all busy, but that was not profiled. It needs hosts
  on other machines. A timer that is reused, and a longer pace when there are many groups, are the first things to try.
- **Failover with four groups at peak** is hidden by the same queue: the longest waits were 724 ms (killed) and 957 ms (hung),
  but the untouched groups saw 590 and 859 ms. At 3,600 anchors/s, on a busy machine, they were 230 and 436 ms.
- **A storm of boots** raised the serving hosts' p99 to 107 ms with four groups, and to 43 ms with one (commit 82bac5b). Each
  replica takes 300 TLS handshakes for each group on the threads that serve anchors, which is the likely cause. One link for
  each replica, shared by its groups, would cut that by four.
- **An append on an idle ledger takes 1.3 ms** beyond the round trip, the benchmark's own timer included. It passes a sync
  and about a dozen wake-ups of tasks and threads.
