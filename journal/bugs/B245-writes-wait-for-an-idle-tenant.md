# B245: writes behind a bad dead block waited for the tenant to be idle

## Found by

It was a lead of the model that tested disks.

## How it showed

A tenant's one surviving copy has damage in overwritten values. Other hosts could be its mirrors, yet writes get `TRYAGAIN` for 7 to 25 s.

## Cause

No new mirror can be whole until cleaning has dropped those segments. The task that cleans woke only at an anchor, of which there were none, or after about 10 s of idleness.
And each damaged segment was read again for over a second before the next was looked at.

## Fix

It is woken as soon as such segments are all that a mirror lacks. A segment with wrong bytes is sought on the other holders, and put off, at its first bad read.

## Test

`writes_that_a_bad_dead_block_holds_up_do_not_wait_for_the_tenant_to_be_idle`, in `checks/sim/tests/stories/regressions.rs`.

## Cost

None.

## What failed

Nothing.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: the answer is a true `TRYAGAIN`, which the fourth promise allows. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.
