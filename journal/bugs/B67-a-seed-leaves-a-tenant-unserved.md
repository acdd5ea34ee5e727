# B67: a seed leaves a tenant unserved

## Found by

The models that listed the known bugs, from the journal, the documents or an earlier check.

## How it showed

Seed 40211348 leaves a tenant unserved. Its log shows one of two copies damaged and the other destroyed, so the simulator may expect too much. The
survivor retries every 3 s, and clients hear only that the owner is down.

## Cause

Not confirmed for the seed, which was not replayed. A real fleet shows the same when the owner is gone and the only mirror has a bad dead block: the
takeover wants that block (B68), and waits for the owner to supply it. If the bad block is a live one, no copy that answers has the version, and
`TRYAGAIN` is the promised answer.

## Fix

That of B68.

## Test

`test_a_mirror_that_has_every_live_byte_takes_over_from_an_owner_that_is_gone` in `tests/clients/bugs/test_failing_disks.py`. Before the fix, its
clients heard only that the owner was out of reach.

## Cost

That of B68.

## What failed

Nothing.
