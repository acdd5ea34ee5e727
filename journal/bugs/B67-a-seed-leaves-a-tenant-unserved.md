# B67: a seed leaves a tenant unserved

## Found by

The models that listed the known bugs, from the journal, the documents or an earlier check.

## How it showed

Seed 40211348 leaves a tenant unserved. Its log shows one of two copies damaged and the other destroyed, so the simulator may expect too much. The
survivor retries every 3 s, and clients hear only that the owner is down.

## Cause

The simulator expected too much. It damaged the mirror's segment 0.8 s before it destroyed the owner's host. In between it checked that both copies were whole, and they were: the mirror's log still had the commit. Then the log moved on, with both copies of a live block gone. `TRYAGAIN` is the promised answer, and "the owner is down" was the simulator's own text.

## Fix

With two copies, the simulator waits for the log to move on before it checks the copies and starts a second storm. The same seed then has the scrub find and heal the block, and passes.

## Test

`no_second_disk_goes_while_a_log_hides_damage_to_the_only_other_copy`, in `checks/sim/src/copies.rs`.

## Cost

None.

## What failed

The first guess, with no replay, was [B68](B68-a-dead-block-refuses-a-whole-mirror.md). A real fleet shows the same answer for that cause, but the seed still failed after its fix.
