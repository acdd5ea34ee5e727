# B1501: a replica that stopped just after a peer's restart left a dead peer unexcused

## Found by

CI, where `a_replica_that_is_told_to_stop_has_a_dead_peer_excused_first` failed 9 of 216 repeats.

## How it showed

One replica restarts, a second dies, and the third gets SIGTERM, all within 100 ms. The third stops at once. Its next start then waits for the dead one, or for `keelbox ledger give-up`.

## Cause

A stopping replica gives up on excusing if the rest are no majority. It counted a peer as gone if its last poll had failed, and polls are 100 ms apart. So a peer that had just come back did not count, though it was talking.

## Fix

It gives up only if too many peers are silent. The deadline of 3 s is as it was.

## Test

`a_peer_that_has_just_restarted_helps_to_excuse_a_dead_one_before_a_stop` tries every phase of the poll. It failed 3 of 3 runs without the fix. The old test then passed 600 of 600.

## Cost

A stop takes the full 3 s if one peer is dead and another talks but cannot help, as with a hung disk.

## What failed

The first guess was that a dead peer's last message arrived after the stop began, and so counted as a sign of life. A fix for that left 24 failures in 400, and a test of it passed without the fix. It was taken out again.
