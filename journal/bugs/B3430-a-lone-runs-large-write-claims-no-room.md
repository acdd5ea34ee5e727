# B3430: A lone run's large write claims no room, so a later run is given it too

## Found by

A model, testing [B3370](B3370-two-large-writes-got-the-same-room.md)'s fix, in which it is a gap.

## How it showed

The quota was 400 MiB, and the path to the owner had 120 Mbit/s. A lone run began one write of 380 MiB. Two seconds later another run opened its volume, and after two more wrote 270 MiB.
That write was admitted, and its run ended with 75: "lost the volume: the tenant's quota is used up". If both volumes were open first, it got `ENOSPC`. No acknowledged write was lost.

## Cause

By reading: `require_room` claims only while other volumes are open, [so that a lone run that is cut off can go on writing](../room-that-was-given.md#claims), and `claimed_bytes` reports only a standing claim.
So the owner never hears of a write that was admitted alone, for as long as that is under way.

## Fix

A lone large write becomes a standing claim as it is admitted, with no wait for a verdict. The run reports it ahead of its next change. That also covers a run that has not yet heard of the second volume.

The test still failed, for a second cause. The slow run gave its connection up and made another. The old one went on delivering, and 14 s later its stale report took the claim back, which then lapsed with it. An earlier connection now cannot replace a later one's claim.

## Test

`pytest tests/clients -k B3430`.

## Cost

A barrier after each write of over 8 MiB, while under 4 GiB of the quota is left. A lone run that is cut off cannot tell the owner, so its room can still be given away, as in [B79](B79-large-writes-get-no-enospc.md).
