# B275: the committer spun behind a closed gate

## Found by

The simulator's seed 18, before riding was merged.

## How it showed

The seed never ended. On a real host, no tenant's write would have been answered again.

## Cause

A generation failed with a commit that was ready for its anchor. The pipeline said that it had one to give, the closed gate refused it, and the committer asked again at once.

## Fix

A pipeline gives up its unsent commits when it finds the gate closed. A campaign now names a seed that does not end, where it used to wait for it.

## Test

`checks/sim/tests/seeds.rs`.
