# B3511: A holder is dropped in favour of a dead mirror

## Found by

A model, reading what [B3331](B3331-a-crowded-path-ended-generations.md)'s fix had cost. It has not been seen on a fleet.

## How it showed

A mirror that vanishes counts as whole for an idle tenant until its link is given up: after 2 s, or up to 20 s on a network that has been slow.
Meanwhile the owner could drop a former holder that was alive, such as a draining host, and leave the tenant a copy short.

## Cause

Dropping a holder went by the links alone, and not by the heartbeats.

## Fix

No holder is dropped while a mirror that must be whole is missed. `status` may still count the dead copy for that long. No write counts on it, and `can-stop` asks each holder itself.

## Test

`no_holder_is_dropped_in_favour_of_a_mirror_that_is_missed`, in the planner's model.
