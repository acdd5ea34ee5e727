# Telling a late processor from a narrow or lossy link

## The problem

[At full size](full-size.md), 41% of commits rode on a path that lost nothing, and hosts opened links as if it lost many. Nothing said why a commit was bare, so `bare_commits` came first.

## The method

The simulator's `narrow_paths.rs` got neighbours. They take 10 to 50 ms at a time from the host's process, from each replica's, and from what forwards each one's packets. The **share** is of the time, for each of those eight.
A share of 10% gave 32 to 49% riding, much like the fleet. Over four fifths of the bare commits were `narrow`.

Pauses that come one at a time had been tested, and pass. The fault needs several in a row. Two late answers 30 ms apart made a queue "stand" on a link that had a window, and each such pair began its second of rest again. So a link that was once judged narrow never got out.

## What each part gains

One host at the peak, a share of 10%, and 12 s after the first 4. There were two seeds. [The switches](late-processors-switches.patch), of an earlier draft, are for `0c8a1a05`.

| | Rode, % | A write's p50, ms | Bytes to a replica in a ms |
|---|---|---|---|
| Before | 33, 35 | 43, 43 | 702, 721 |
| Only: a queue must rise in six steps | 84, 80 | 38, 42 | 1,364, 1,408 |
| Only: a link that pauses may be two round trips late | 38, 47 | 42, 43 | 786, 916 |
| Only: spreading that finds no loss ends | 28, 36 | 43, 43 | 616, 643 |
| All three | 100, 99 | 37, 37 | 1,088, 1,087 |

The third gains no riding. It saves a fifth of the bytes and a tenth of the messages once commits do ride.

At a share of 30%, six pauses in a row are common, and 20 and 31% rode. A pause's step is followed at once by answers that are less late, so it is now taken back. That gave 84 and 83%, and a p50 of 75 and 80 for 87 and 89. At 35% it gave 61% for 19%.

## Over real TCP

These ran before a step could be taken back, with a debug build on a busy machine, switched off and on in turn. The machine's load differed from run to run, so the waits say little.

| `scripts/bench` | Off | On |
|---|---|---|
| `loss-0` beside builds: rode, % | 10, 78, 20 | 99.9, 98, 97 |
| `loss-0.1`: rode, % | 98, 97, 98 | 94, 98, 98 |
| Its p99, ms | 54, 47, 64 | 106, 101, 51 |
| `loss-1`: p99 | 54, 75 | 69, 56 |
| `narrow`: the first second's p99 | 423, 246, 368, 142, 210 | 512, 420, 436, 643, 360 |

`narrow` was worse, and the first two wrong guesses below are the likely reasons. With the first mended it had 321, 131 and 522, against 380, 396 and 153 with no patience at all.

The same build then ran on 36 hosts, where three of nine machines lost over half of their processors. 82 and 76% rode, against 68 and 72%. Behind a balancer 57 and 67% did, against 25 and 54%. Most of the rest were still `narrow`, which led to taking steps back. That has not run on such machines.

## Wrong guesses

- **That a link which has paused can be trusted for 10 s.** A path that then became 5 Mbit/s was flooded, and the next 4 s had a p99 of 332 ms for 60. Patience now ends when the newest answer is the latest, or at three steps.
- **That one pause is enough to show it.** TCP's slow start looks like one, so every link was patient for its first 10 s. That tipped a narrow path's queue over the router's limit: 275 ms for 133. Pauses must now span half a second.
- **That six steps should also be needed on a link that has a window.** Bursts on a narrow path make fewer, so more rode, and the p99 was 62 to 69 for 55 to 58. Three are enough there.
- **That a queue of two round trips is proof by itself.** Two pauses make one, and 88% rode at a share of 20%. It now counts as one step for each round trip, and 95% did.
- **That cargo should stop at the second step.** It changed nothing that could be seen.

## Not built

- **The kernel's counts of resent packets and times of arrival.** An enclave behind a stream proxy has neither, and a stolen machine stamps its packets late too.
- **A witness that reports its own lateness.** It cannot see what forwards its packets.
- **A probe on a second link, to tell a pause from a loss.** Its answer would come after the resent packet.

## What stands in the way

- **On one link a pause of 30 ms and a lost packet look the same.** So a noisy host still dials 96 links, and spreads for 2 s, to find out. Between such trials, real loss is met only once a link narrows, [at a cost](bugs/B3320-late-processors-stopped-riding.md#cost).
- **Traffic.** On 36 hosts the witnesses took 1.12 segments for a request, of which 0.18 were bare. That is one question and one answer for each tick and replica, so only a longer tick sends less. A `FULL_SHARE` of 0.4 in `pace.rs` should give 0.9, for 0.3 ms of the median. It was not timed on a quiet machine, and is not in the product.
- **A witness's wait.** It held a question for 3.5 ms there. An append's two syncs took 1.8, and appends were 1.2 ms apart. The rest is probably the disk's tail, which was not traced. The loop's thread was half busy. Waking it at the moment when the next append may begin showed no gain under `ledger-uneven`: 7.3 and 7.6 ms, against 7.1.
- **10,000 writes a second on a clean path** was not looked at, nor was [B2821](bugs/B2821-a-very-narrow-path-gets-tenants-fenced.md).
