# Commits that ride with their anchors

## The problem

A write waits first for two holders' disks and then for the ledger. On virtual machines that lose time to their neighbours, the first of those sets the tail.
The bare skeleton showed it on 72 hosts, in one sitting, with a tick of 4 ms:

| Skeleton | p50 | p99 |
|---|---|---|
| Holders, then witnesses | 34.8 | 50.3 |
| No holders at all | 32.9 | 37.5 |
| The commit rides with its anchor, and the holders get it every 5 ms | 33.2 | 38.2 |

In a noisier sitting the first and the last were 39.8 / 84.0 and 37.7 / 62.1. So no tuning of [the tick](tick.md) reaches 40 on such machines, and riding might.

An anchor that outruns every disk turns an honest crash into a refusal (R7, now R30). So the ledger would have to hold the commit's ciphertext until the holders have it.

## The first trial

[This patch](riding-trial.patch) to `0b228bc` is for timing only, and is not safe. With `RIDE=6000`, an anchor leaves at its tick with its commit's bytes. Each witness hashes,
writes and syncs those with the anchor, and cannot read them back. The holders get a batch every 6 ms, and the reply waits for both. It leaves out the word that lets a witness
drop the bytes, which would be one more claim for each anchor.

72 hosts, one group and the mix, with the period held at 4 ms. Each figure is one run of 10 s. The machines were very noisy: a bare echo had a p99 of 42 to 55 meanwhile.

| Threads a host | Riding | p50 | p99 | The median machine's p99 | A witness's sync | A replica's cores |
|---|---|---|---|---|---|---|
| 2 | No | 51.5 | 184 | 77.5 | 1.0 ms | 1.4 to 1.6 |
| 2 | Yes | 47.4 | 127 | 71.4 | 1.5 ms | 1.5 to 1.7 |
| 1 | No | 48.6 | 92.9 | 73.4 | 0.8 ms | 1.2 to 1.4 |
| 1 | Yes | 46.8 | 94.5 | 88.3 | 1.7 ms | 1.5 to 1.8 |

It takes 6 ms of waiting for the holders off a write, and gives 2 to 5 of them back at the witnesses, which now take five times the bytes. The median gains 2 to 4 ms. The p99 shows
nothing above the noise.

It was not built then. The witness loop was the busiest thread of the fleet, and riding added to exactly that. The skeleton had hidden this, since its replica did nothing with a byte.

## The second trial

The conclusion was wrong: the fault was the witness's, which handled each anchor four times. Trials on `f171d34` added a flat witness, which appends a tick as bytes. On 72 hosts, in runs of 10 s,
beside a bare echo with a p99 of 40 to 51:

| Build | p50 / p99 | A replica's cores |
|---|---|---|
| Unchanged | 46.8 / 87; 49.3 / 80; 47.1 / 69 | 1.2 |
| Flat alone | 50.1 / 123 | 0.7 |
| Riding alone | 42.5 / 93 | 1.2 |
| Both | 39.4 / 67; 41.7 / 59; 41.3 / 62 | 0.8 |

On one machine riding also took a host from 922 to 611 µs a write, as its holders synced every 12 ms. So it is built. The price is tenants' ciphertext in the ledger, a third source for a boot, and writes
that end as `UNKNOWN` where they ended as `TRYAGAIN`. [The ledger's side](cargo-in-the-ledger.md) has its own page.

## The owner's side

The gate keeps two numbers where it kept one, and shows the lesser of the published and the durable version. The head that receipts, backups, cleaning and the seen heads all read moves with that, under the same lock.
So none of them had to learn of riding.

| Choice | Instead of | Why |
|---|---|---|
| Each rider is one commit | An anchor for all that is ready | The durable version could then lie inside an anchor, where no receipt can name it. At most two commits wait for anchors, so merging would save little |
| The pace is a share of the measured round trip: a tick each sixteenth, and holders done after two fifths | The trial's 2 and 12 ms | With a ledger nearby, holders that wait 12 ms would be the whole wait. The estimate falls at once and rises slowly, so a wrong one costs syncs and not time |
| A batch leaves at most so often | So long after its first commit, as in the trial | An idle host's write is durable at once, and a busy host has as few batches |
| A bare anchor goes with the next riders | In a message of its own, once durable | Each checkpoint would cost every witness a message |
| Nothing rides while a batch has taken over 100 ms, for any of the host's tenants | A rule for each tenant alone | When mirrors hang, each tenant's next write would ride and end in doubt. Now only those of the first 100 ms do |
| A generation that has failed waits half a second for its riders' holders | Not at all, or the 5 s of a stall | A failed disk or a move leaves two good holders, whose writes should succeed. Lost mirrors must not hold up a takeover |
| Riders of over 4 KiB are limited in each tick | Only the caps on cargo without a word | Those bound memory and not bandwidth: 2 MiB every 12 ms would be 170 MB/s into each witness |
| A tenant with one copy never rides | Riding, which the model shows to be safe | Whether a rewound disk was refused or healed would depend on its last 200 ms |
| A Redis read that saw a rider hurries the holders | Letting it wait, or letting it go on | Its connection runs nothing until the read can no longer be undone. Unhurried, that would add up to 12 ms to the commands behind it |

### What went wrong

- The committer spun for ever on a closed gate with a commit left, as "has an anchor to send" stayed true (B275). The simulator's seed 18 found it.
- Two tests paused both mirrors and expected the next write to be given up. It now rides, and is in doubt. They keep their assertions on a ledger of one replica, where nothing rides, and a third test covers the rider.
- A story assumed that a clone on a busy owner's disk always wins. It gives way whenever the head's commit is not on that disk yet, which is now more often.

### What was counted

`checks/sim/tests/trips.rs` counts on the simulated clock, with the ledger 100 ms away. Mirrors that hear nothing for 50 ms add nothing to a small write of any kind. A thousand writes in a second cost the owner 48 syncs.

On real fleets of three hosts, with the ledger 30 ms away, 99.7% of a host's commits rode at the peak. So did 212 of 217 under S3 objects of 4 KiB, and 10 of 11 under appends to a volume.

These are for one write at the peak, in one run of each. They are from a debug build on four crowded cores, where the old pace had already stretched, so they say nothing of waits.

| | Before | Riding |
|---|---|---|
| Syncs of the host's log | 0.31 | 0.22 |
| Messages to mirrors | 0.52 | 0.33 |
| Commits | 0.67 | 0.82 |
| The host's µs | 304 | 340 |

So a host that is short of processor may pay more than before: its ticks no longer stretch with its holders, and it seals more commits. If a quiet machine confirms that, the period should follow the committer's own load too.

That host's profile was flat. Copying took 3.7%, signing 3.6%, B-trees of all kinds 8%, and the chores that each publication wakes under 1%. So no cheap cut of wake-ups was left, and the gate stays under its lock.

## What it gains on one machine

`scripts/bench peak mix relayed slow-disk one-client many-hosts small-hosts --seconds 12` ran on `f171d34` and `605eb053` in turn, on 32 cores that ran nothing else. Each run lost 8 to 42 s of processor time
to its neighbours, of about 1,000 that it used, and the old build lost more. No request failed.

| Case | p50 before | After | p99 before | After | A host's µs before | After |
|---|---|---|---|---|---|---|
| `one-client` | 32.6; 33.0; 32.7 | 32.0; 32.0; 31.5 | | | | |
| `peak` | 33.3; 33.8; 33.5 | 33.3; 32.9; 33.2 | 35.4; 37.2; 36.3 | 36.1; 34.9; 36.1 | 833; 908; 755 | 582; 458; 568 |
| `mix` | 33.4; 34.2; 34.0 | 33.7; 33.3; 33.5 | 66.8; 68.8; 68.4 | 37.2; 36.2; 36.6 | 791; 1,020; 956 | 704; 617; 680 |
| `relayed` | 34.3; 34.9; 34.4 | 34.3; 34.0; 34.2 | 36.9; 38.6; 38.4 | 37.2; 36.6; 37.5 | 1,231; 1,334; 1,298 | 1,091; 1,009; 1,102 |
| `slow-disk` | 38.2; 38.4; 38.2 | 35.1; 35.1; 34.8 | 41.5; 42.1; 41.4 | 38.0; 38.0; 37.2 | 608; 605; 592 | 529; 538; 476 |
| `many-hosts` | 43.1; 42.0; 43.0 | 36.0; 37.3; 35.6 | 61.7; 57.1; 57.1 | 48.7; 46.6; 45.3 | 676; 664; 632 | 616; 599; 597 |
| `small-hosts` | 39.6; 37.0; 38.8 | 35.5; 35.5; 35.6 | 66.4; 53.3; 66.1 | 65.0; 66.4; 66.3 | 257; 243; 209 | 243; 243; 247 |

Those builds differ in more than riding. The mix's p99 is [the new dates'](dates-in-one-trip.md) gain. The flat witness alone changed nothing here: in its one quiet run `peak` had 33.5 / 35.6
and `many-hosts` 39.0 / 57.7, beside 33.4 / 35.4 and 38.9 / 61.5 just before it. Riding and the holders' batches are one commit, and were not timed apart.

- On a quick, idle disk riding gains little wait. It takes off 1.1 ms for the holders, and its longer tick gives 0.5 back. The gain there is a third of the processor time, so the rise on crowded cores did not show.
- Reads pay for that tick too. Their median at the peak rose from 32.4 to 32.7 ms to 32.7 to 33.2.
- At 10,000 writes a second the median fell, and the p99 did not. Reads have the same p99 as writes, and the host averages 2.4 of its 4 cores, so bursts at three times the rate probably run out of processor.
- Relaying nearly doubles a host's cost, and adds 1 ms.

[Another page](riding-on-72-hosts.md) has the runs on separate machines.

## Options that were dropped on paper

- **Anchor after the owner's own sync.** Losing that one disk would then refuse the tenant for good.
- **Name the last durable version as a fallback.** Hosts that all withhold the newer one could then make an acknowledged write vanish.
- **Mirrors forward the anchor after their sync.** It saves one hop of three, and triples a witness's claims.

## An object's wait for its date

The simulator's test of riding timed a whole put of 4 KiB, and failed at 119 ms against 112. The commit had ridden. The put had then waited 12 ms for its date to pass, since the anchor's answer showed an earlier time.
Ten more puts, each with a read beside it, waited 0 to 2 ms for that. Why that answer was 12 ms behind was not found. The test now takes that wait off and bounds it by itself. Bare puts took 159 and 218 ms.
