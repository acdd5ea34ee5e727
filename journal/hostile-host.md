# Making the hostile host able to fail

## The problem

The first run found nothing in 450,000 operations. That is also what a broken test finds. Two things followed: the
planted bugs were run on real processes, and the faults were made harder.

## Planted bugs on real processes

The planted switch is per thread, for the simulator. For this trial a private build read it from the environment.
Each run was 20 to 90 s of seed 5, with faults chosen to suit the bug.

| Bug | Result |
|---|---|
| Acknowledging before publication | Caught: lost writes, and 25,576 violations of the anchor checks |
| A reply released by the wrong anchor | Caught: lost writes, and the anchor checks |
| A read that skips the fence | Caught, but only by the anchor checks. No stale read was seen in 133,000 operations |
| A fence that does not check the head | Caught with one copy and clones on one disk: five promises broken. Missed with three copies |
| An anchor sent before its sync | Caught, but for the wrong reason; see below |
| A replica that trusts its disk | Caught as a replica that never became whole, not as a loss |
| Deleting before publication | Missed at first. Caught after 18 s with one copy, as a crash that refuses a tenant, once `cut-off-ledger` ended in a crash |
| Rolling an unanchored tail forward | Missed, with one copy and with three. A write that was never acknowledged may appear, so clients cannot tell |

The third row is why "nothing succeeds faster than the ledger's round trip" is a check. A stale read needs a
fork at the right moment, but a reply that did not wait is there in every request.

The anchor before its sync showed acknowledged writes vanishing within one generation, where a refusal was
expected. From the code, the planted delay lets commits persist out of order, and the region's assertion fires
after it has dropped one. A release build aborts there; a debug build loses one task and carries on. The test had
only checked that processes were alive. It now searches every log for a panic.

Deleting before publication only hurts if the enclave dies between a cleaning and its anchor, which is 30 ms.
Cutting off the ledger stretches that to seconds, so that fault now ends, half the time, with every enclave killed
and the held anchors lost. The remaining miss is the simulator's and the model's to catch.

## Wrong guesses

The first three were dropped on paper; the last was built.

- **"With one copy, undo a fault by putting the saved folder back."** If the damage was harmless, the tenant has
  written since, and the undo is itself a rewind. A byte of a segment has one legal value for ever, so the undo
  lays the saved bytes over the current ones. A removed file is moved aside, not deleted, so that it keeps what a
  running enclave appends to it.
- **"An older ledger is a copy of the replicas' disks."** Starting such a copy takes the replicas' sealed keys, and
  is a majority of the ledger lying, which no design survives. What a host can do is point enclaves at another
  fleet's ledger, so that is the fault.
- **"A lost write will show in a later read."** On a hot key the next write hides it within milliseconds. Three
  requests in ten now write a key once only, and all are read back.
- **"One fault at a time is enough."** It leaves out a heal whose source is down, idle tenants, and damage behind a
  warm cache. Faults now overlap, tenants sleep, and most fleets get a 1 MiB cache.

## A fault that stopped being one

When mirrors got a host-wide journal, the rounds with three copies began to fail, and so did the demo: a tenant
whose folder had been rewound on every host was served. No read was stale. The journals still held its newest
commits, so it had healed. Six rounds failed, in this way and no other. The faults that claim to hit every copy now rewind or remove the journals too, and
still demand a refusal.

## What it found

One violation, which the simulator met too ([bugs-simulation.md](bugs-simulation.md) has it, with its test). With
three copies, one disk was rewound under a running owner in the middle of an upload. The upload's bytes were on no
mirror yet, so the client was told `REFUSED`, though the anchored version was safe. It was one reply among 801,043
(seed 818304252). A check of the end state alone would have passed, which is why every reply is held to "nobody
is refused".

One slow path is by design. When a clone that had won some tenants is killed and the original lives on, they wait
6 to 10 s on a busy machine, not 2 s. The ledger still hears the host, so the mirrors take it for a restart and
give it the extra grace.
