# B281: a client timed out in writing a long pipeline to a relay

## Found by

`test_past_its_share_such_a_pipeline_is_refused_and_not_left_to_time_out`, on a machine with far more work than cores.

## How it showed

A relayed client sent 300 `GET`s of 1 MiB and 150 MiB of writes before it read anything. One of its socket writes took over 5 s, after which redis-py would have sent the pipeline again.

## Cause

By reading. Once 64 MiB has been read ahead, replies pile up for as long as the tenant has room, and only then are requests refused. The client is not read meanwhile, and nothing limited how long the owner took to fill that room.

## Fix

Requests are also refused once a client that is stuck has not been read for 4 s.

## Test

`a_client_that_is_writing_its_pipeline_is_not_left_blocked_while_a_slow_owner_has_room_to_fill`, in `crates/resp/src/conversation/tests.rs`.
