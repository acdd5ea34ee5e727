# B358: A busy S3 relay could close its client as it dropped its link

## How it showed

`test_a_connection_that_no_tenant_answers_for_makes_room[True]` failed once on a busy machine: a relayed 403 came with `Connection: close`.

## Cause

An owner that closes a link in order ends the client's connection too, unless the `Relay` has been dropped. A relay is dropped after a 403, a 503, a move, or a request for another tenant.
Its `sender` was dropped before `_ending`. The first ends the link in order, so a thread that ran the link's task between the two took that for the owner's wish.

The race is in 0.5.0 too. The half-close of B292 and the reserve for small tenants were suspected, but neither closes a connection in order.

## Fix

The two fields have changed places.

## Test

`dropping_a_relay_does_not_end_its_client`, in `crates/s3/src/http/relay.rs`, looks at the moment when the link's task is woken, so it failed without any load.
The cause was found by reading: 5,779 requests to a real fleet, each of which dropped a relay, did not meet the race.
