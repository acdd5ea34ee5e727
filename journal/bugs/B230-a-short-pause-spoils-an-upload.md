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
`test_an_upload_outlasts_a_short_pause_of_its_relay`, beside it, shows what is left and is expected to fail.

## Cost

The upload still fails, which it did not in 0.4.0. A client that reads no answer while it sends still sends all of the body.

## What failed

Letting the upload go on was weighed. The owner cannot tell which bytes the relay had in hand when it was paused, except by a guess at the sizes of all the buffers between them.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: the answer is a true `TRYAGAIN`, which the fourth promise allows. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.

## Open again

A pause of 3 s in its relay still fails an upload with 503.
`test_a_relayed_upload_outlasts_a_move_or_its_relays_pause` shows it, and is expected to fail.
