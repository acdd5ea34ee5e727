# Fewer batches for the holders

## The problem

On 36 hosts on real machines, a host sent its mirrors 600 messages and synced its log 210 times a second, at the peak and at half of it. That is 0.33 segments of a request's 4.0, with bare acknowledgements.
When riding faltered, or the path slowed, the count rose. [B3330](bugs/B3330-a-slower-path-got-more-batches.md) has the cause.

## What it gave

The simulator has one cell with 1,200 writes a second on each host, and the ledger 30 ms away. Messages and syncs are for one host and one second. Each figure is one seed's. A message on a long path counts once for each packet.

| Case | Before: messages, syncs | After | p50 / p99 before, ms | After |
|---|---|---|---|---|
| Everything rides | 501, 153 | 503, 154 | 36 / 37 | 36 / 37 |
| The mirrors are 140 ms away | 685, 343 | **177, 86** | 219 / 289 | 218 / 313 |
| Nothing rides, and holders take 3 to 4 ms | 1,035, 575 | 1,036, 572 | 42 / 45 | 43 / 46 |

The second row is the spacing's gain by itself. The third gains nothing, since the tick already followed such holders.

## An eighth of a round trip between hurried batches: built, and taken out

[The patch](fewer-batches-an-eighth.patch) also keeps a busy host's hurried batches an eighth of a round trip apart, and its bare ticks a sixteenth. That counts only where holders are quicker. These are real processes on loopback, with their data in memory and one ledger replica, so that nothing rides. Each is one run of 8 s, on eight cores of a busy machine.
**The new build was a debug one, so its waits are overstated by an unknown part.**

| Build | Segments between hosts, with data + bare, for a host and second | p50 / p99, ms |
|---|---|---|
| Before | 2,903 + 576 | 31.9 / 37.3 |
| After | **840 + 350** | 34.9 / 38.9 |

So where nothing rides and disks are quick, a write waits up to 3 ms more, for a third of the packets. Riders cost 479 + 103 segments and 2.9 MB before the change. With packets of 1,500 bytes, those bytes set the count.

On a quiet machine, with release builds in turn and a form of it in which a lone hurry waited too, tenants of one copy at the peak then had a p50 of 34.8 to 35.4 ms for 32.8 to 33.5, and a p99 of 38.0 to 39.0 for 34.4 to 35.4. Most commits are bare at 1% loss too.
The fleet's holders take longer than an eighth anyway, so it cost time where machines are good and saved nothing where they are poor. Only the spacing was kept.

A batch of 64 KiB is never spaced, and nor is a hurry that comes alone.

## The quickest two

These needed no change. They are the simulator's, before the spacing, and `one_slow_holder_delays_no_write` keeps the like of the first three.

| Fault | The longest write, beside 38 ms |
|---|---|
| One mirror is paused for 50 or 150 ms, five times a second | 38 |
| Both are paused for 50 ms, in turn | 38 |
| A mirror's syncs take 150 ms, or the owner's do | 38; 37 |
| The owner is paused once, for 50 to 300 ms | Writes that began up to 50 ms later took 4 to 10 ms more, and later ones nothing |

The zone rule waits for a second zone on purpose, and only while a tenant changes holders. It was read and not tried.

## The options

| Option | Outcome |
|---|---|
| **Space batches by the time that the unanswered ones span** | Kept. It needs no mean, so it forgets a stall as soon as that ends |
| Let the tick follow the holders' mean time with no bound | Not built. One stall would slow the tick for sixteen batches, and confirmations with it |
| Give riders' holders three fifths of the round trip, not two. [The patch](fewer-batches-three-fifths.patch) | 308 messages and 98 syncs in place of 504 and 153, with the same waits on a clean path. But at 0.1% loss to the ledger the p99 was 44 ms, over its test's 43, and holders could stall for only 12 ms. It is the largest gain left, and has not been timed on real disks |
| Let answers wait for the next batch that goes the other way | Not built. By count it halves the messages, and uses about as much of the round trip as three fifths does. It saves no sync |
| Send one mirror its batches less often | Not built again. [It has lost twice](pair-links.md#one-mirror-at-once-and-the-other-lazily), and the table above shows what the quicker of two is worth |

## An idle host

Nothing was cut. One host of three, with 133 tenants in nine groups that it all attended, did this in a second. A host that attends two groups sent the ledger 43 segments a second on real machines.

| What | Count | Cause |
|---|---|---|
| Writes to sockets | 136 | 20 heartbeats to its cell. By the code, 90 are probes of nine leaders, and most of the rest go to followers |
| Sleeps | 500 | Those answers, and timers of 100 ms that are not in step |
| Syncs | 0.4 | Probably `heads` |
| Other calls to the disk | 50 | The label, and the disk's room |
| Processor time | 31 ms, on a busy machine | |

That is far under the aim of 500 segments, and the heartbeats are what failover goes by. A group that a host only watches costs it 1.4 probes a second.

## Wrong guesses

- **That every hurried batch could wait for its eighth.** A nearly idle host's slowest write then took 45 ms, over its test's limit. In the patch, only a busy host's second hurry in a row waits.
- **That three fifths had caused that.** It failed the same way with two.
- **That values of 17 KiB would show what bare commits cost.** With 30% of them the simulator counted about 1,900 messages before and after. Their bytes and checkpoints probably hid the batches, which was not traced.
