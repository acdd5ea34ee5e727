# B151: a cut of 20 s reset a client that had paused

## Found by

The model that read the fix of [B17](B17-pause-cuts-a-download.md).

## How it showed

A live client stops reading, and about 10 s later its network is cut for 17 to 20 s. Its connection is reset. 0.4.0 keeps it.

## Cause

`has_vanished` in `crates/machine/src/peers.rs` gave up after 30 s of silence and two probes with no answer. Linux probes a closed window ever more rarely, so the
peer had not been asked since it came back.

## Fix

A peer is given up only once a probe has gone unanswered that was sent 25 s after the first such probe. Since Linux 6.15 the socket's longest wait between tries is also cut to 2 s meanwhile.

## Test

The tests marked B151 in `tests/clients/test_connections_paused.py`. One case hides `TCP_RTO_MAX_MS` from the host, as an older kernel would.

## Cost

Before 6.15, a peer that has paused and then vanishes lasts until that probe: by Linux's doubling, up to about 55 s from the first. Not measured.

## What failed

The first fix was the shorter wait alone, which older kernels lack.
