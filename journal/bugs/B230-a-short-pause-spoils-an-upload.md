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

## Cost

The upload still fails, which it did not in 0.4.0. A client that reads no answer while it sends still sends all of the body.

## What is left

A pause of 3 s in its relay still fails an upload with a true `TRYAGAIN`. `test_a_relayed_upload_outlasts_a_move_or_its_relays_pause` shows it, and is expected to fail.

## A fix that was undone

Less than 768 KiB can lie between a relay's front end and the owner's. So while more than that was unread, the owner excused its relay's absence, and left it to the relay to judge the age of the body's end.

The model that tested the fixes froze such a relay with its clock, before any release. That relay did not know of its pause, since only a new tunnel tells it the time. It passed on the rest of an abandoned upload,
which replaced a newer one. To try again, the owner must tell the relay of each absence, and hear that it has been understood.

## A fix that has not been tried

The owner can time an absence by its own clock, which covers a frozen relay too. It could excuse one of under 4 s while a body is still coming, as a host does its own pauses.
That widens a guard from 2.5 s, and the first case of this bug's own test would have to change. So it needs a tester who has time to break it.
