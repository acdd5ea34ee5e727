# B2421: a write behind unread replies left without an envelope

**Fixed.** No release had it.

## Found by

Reading: a write is held to its spur's leash, and entered in the docket, only if it has an envelope.

## How it showed

A client of `keelbox connect` sent 12 MiB of `ECHO` and an `INCR` before it read anything. When the way to the owner broke, the `INCR` got `UNKNOWN` in place of its reply, 3 times of 3. Without the `ECHO` it got its reply.

## Cause

A tunnel's first answer is its footing, which envelopes need. Answers are not taken while the client has many replies unread, but requests are still sent.

## Fix

A footing is taken whatever the client has read, for relays and runs too.

## Test

`test_a_write_behind_unread_replies_runs_once_through_a_lost_way`.
