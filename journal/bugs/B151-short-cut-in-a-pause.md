# B151: a cut of 20 s reset a client that had paused

## Found by

The model that read the fix of [B17](B17-pause-cuts-a-download.md).

## How it showed

A live client stops reading, and about 10 s later its network is cut for 17 to 20 s. Its connection is reset. 0.4.0 keeps it.

## Cause

`has_vanished` in `crates/machine/src/peers.rs` gives up after 30 s of silence and two probes with no answer. Linux probes a closed window ever more rarely, so the
peer has not been asked since it came back.

## Fix

Once a probe has gone unanswered, the socket's longest wait between tries is cut to 2 s, as it already was for resends. So a peer is given up only if it has just been asked.

## Test

`test_a_short_cut_resets_no_client_that_has_paused` in `tests/clients/bugs/test_paused_peers.py`.

## Cost

None. Kernels before 6.15 have no such option, and still reset such a client.

## What failed

Waiting 60 s in this case would keep such a client on any kernel, but a paused one that has really vanished would then last twice as long as promised. It was not built.
