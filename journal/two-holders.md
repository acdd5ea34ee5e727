# A commit is durable on any two holders

## The problem

A commit waited for the owner's disk and one mirror. So one slow disk delayed all of its host's tenants, though two good copies were a millisecond away.

## The rule, and its model

With two or more mirrors, any two whole holders will do. `checks/model/src/mirrors.rs` now drives the real `Tally` and `Gate`, and has a stronger
property than before: unless a disk was lost, two holders are whole for the head's version. The old one, that the holders have every byte between them,
cannot see either flaw below.

| Model | States | Result |
|---|---|---|
| One mirror: a commit, two changes of holders, a lost disk | 416,952 | holds |
| Two mirrors: two commits, a takeover, a lost disk | 851,693 | holds |
| Two mirrors: three commits, a power cut | 1,958,861 | holds |

Both first drafts broke it, and stay in the model as flaws:

- **An owner that has booted is whole.** It was, when no version could be anchored without it. Now two mirrors can run ahead, the owner's power goes, and
  its boot reads only the root. It would then count as one of the two for the next commit. So the owner is one more holder in the tally, and counts only
  after its folder has been compared. Making the boot itself demand every byte was the other option. That would refuse a tenant for a bad dead block.
- **Any two holders, with one mirror too.** The mirror and a former holder make a commit durable, and the former holder is dropped because the mirror is
  whole. One copy is left. So with one mirror the owner must be one of the two.

The model was written just after the code and not before it. Both rules above came from reasoning, and the model confirmed that each is needed.

## Both mirrors at once, against hedging

Hedging, as before, sent a commit to one mirror at once and to the other within 4 ms. Both are in `9df9e00`, behind a switch. p50/p99 in ms, single runs.

| Case | Both at once | Hedging |
|---|---|---|
| Three hosts on one disk, the peak | 33.9/35.8, 1.22 cores | 34.1/36.3, 1.07 cores |
| The same with 2 ms syncs | 37.4/41.4 | 38.0/42.2 |
| 10,000 writes/s a host | 35.2/43.6 | 35.4/40.7 |
| 33,000 | 41.2/82.1 | 40.4/58.3 |
| 76 hosts: TCP segments for each write, with the client's and the tunnel's | 17.5 and 18.5 | 15.5; 13.2 if the second may wait 20 ms |
| 76 hosts, with one unanswered message on each link | 14.6 | not run |
| The same, where each host has one pair of mirrors | 11.2 | 11.0 |

Hedging is cheaper, and under load quicker. It lost on robustness: when an owner and one mirror lose power together, the third copy lacks the last
anchored commits, and those tenants wait for one of the two to return. A window on each link saves about as many packets, and leaves the third copy behind
only while that mirror owes an answer. `3dcae41` deleted hedging.
