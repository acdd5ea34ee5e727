# B680: `status` said `not hearing` of a revoked host

## Found by

A model that used the operator's commands.

## How it showed

One of three hosts was killed and revoked. A minute later the others still reported `not hearing host-2`, for which the manual says to mend the network.

## Cause

A host reported each port that it watched and missed, whether or not that host could ever answer again.

## Fix

The condition leaves out revoked hosts. Heartbeats still name them, so takeovers are unchanged.

## Test

`test_a_revoked_host_is_not_missed`, which fails without the fix.
