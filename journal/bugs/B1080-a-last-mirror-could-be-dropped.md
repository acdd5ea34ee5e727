# B1080: a last mirror could be dropped while the owner was not whole

## Found by

A model that read the code. It had no script.

## How it showed

Only in the planner's test. It was not shown on real nodes.

## Cause

Two mirrors can acknowledge writes without the owner. The rules that drop a holder asked only whether the remaining mirrors were whole, and with none left, asked nothing.

## Fix

They wait until the owner's folder has been compared and filled. A change that leaves fewer than two mirrors checks again after the drain that the owner has every durable commit.

## Test

`the_last_mirror_stays_until_the_owner_is_whole`, in `crates/placement/src/planner/remedies.rs`. The check after the drain has no test of its own.

## Cost

None.

## What failed

Nothing else was tried.
