# B230: an upload that a relay's pause had spoilt failed only at its end

## Found by

The model that read the third fix of [B190](B190-woken-host-runs-old-s3-writes.md).

## How it showed

A relay stood still for 2.6 s under an upload. The owner took the rest of the body for 6 s more, and then answered `UNKNOWN`. After a pause of 4 s the relay itself refused the body, and also said `UNKNOWN`.

## Cause

The owner asked whether the relay had been away only once the body had ended. A relay gave one word for every write whose link had failed.

## Fix

The owner asks at each piece of a body, as a host does about its own pauses (`s3/src/http/arrival.rs`). The upload then gets `TRYAGAIN` at once. A relay says `TRYAGAIN` too if it has itself broken off a body that the owner had asked for.

## Test

`test_an_upload_that_a_relays_pause_has_spoilt_is_refused_before_its_end`, in `tests/clients/test_relays_oddities.py`.

## A long upload now goes on

The owner distrusts a relay that has been away only because that may have held a write's last bytes, after judging their age. But no more can lie between the two front ends than a tunnel's window of 256 KiB, and some buffers of 32 KiB.
So while over 768 KiB of the declared length are unread, the relay has yet to judge the end, and its absence is excused (`Relayer::excuse`). A body that is shorter than it declares is refused anyway.

The case `pause` of `test_a_relayed_upload_outlasts_a_move_or_its_relays_pause` failed before. The first test's upload went from 1 MiB to 512 KiB, since the larger one is no longer spoilt.

## What is left

An upload still gets `TRYAGAIN` if its relay stands still for 2.5 s within its last 768 KiB, or anywhere in a browser's form, which declares no exact length.
A relay that has paused for 4 s refuses the upload itself, as [B190](B190-woken-host-runs-old-s3-writes.md) demands.
The case `late pause` is expected to fail.
