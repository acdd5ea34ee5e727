# B151: a cut of 20 s resets a client that has paused

## Found by

The model that read the fix of [B17](B17-pause-cuts-a-download.md).

## How it showed

A live client stops reading, and about 10 s later its network is cut for 17 to 20 s. Its connection is reset. 0.4.0 keeps it.

## Cause

By reading: `has_vanished` in `crates/machine/src/peers.rs` gives up after 30 s of silence and two probes with no answer. Linux probes a closed window ever more rarely, so the
peer has not been asked since it came back.

## Fix

None yet. B17's fix stays, since that bug cut downloads short with no fault.

## Test

`test_a_short_cut_resets_no_client_that_has_paused`, which is expected to fail.

## Cost

None yet.

## What failed

Nothing has been built. Waiting 60 s in this case would keep such a client, but a paused one that has really vanished would then last twice as long as promised.
