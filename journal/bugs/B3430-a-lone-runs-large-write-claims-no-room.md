# B3430: A lone run's large write claims no room, so a later run is given it too

## Found by

A model, testing [B3370](B3370-two-large-writes-got-the-same-room.md)'s fix, in which it is a gap.

## How it showed

**It is open.** The quota was 400 MiB, and the path to the owner had 120 Mbit/s. A lone run began one write of 380 MiB. Two seconds later another run opened its volume, and after two more wrote 270 MiB.
That write was admitted, and its run ended with 75: "lost the volume: the tenant's quota is used up". If both volumes were open first, it got `ENOSPC`. No acknowledged write was lost.

## Cause

By reading: `require_room` claims only while other volumes are open, [so that a lone run that is cut off can go on writing](../room-that-was-given.md#claims), and `claimed_bytes` reports only a standing claim.
So the owner never hears of a write that was admitted alone, for as long as that is under way.

## Fix

None has been tried. A lone large write could count as a standing claim without waiting for a verdict, so that `Holds` reports it.

## Test

`pytest tests/clients -k B3430`, which is expected to fail.
