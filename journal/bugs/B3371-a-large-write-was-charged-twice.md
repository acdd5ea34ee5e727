# B3371: Near the quota or a full disk, a large write was charged twice, and never judged

## Found by

A model, tracing why a test on ext4 used 2.3 to 2.8 s of a request's 4.

## How it showed

An `MSET` of 60 MiB takes 0.3 s on an idle host. On a nearly full disk it kept a core busy for 2 to 4 s, and got `TRYAGAIN` for want of memory, or `UNKNOWN` if the 4 s ran out first.
The test took that for the disk's refusal. Near the quota it never got its `OOM`.

## Cause

A transaction first runs on the promise that it has room, and the region runs it again if that was wrong. The first run had already moved its 120 MiB of charge aside for its commit, so the second was charged beside that, and ran short at 108.
The wait for memory succeeded at once, and all of it was done again, 64 times, hashing every value each time.

## Fix

A transaction keeps one charge through all its runs, and hands it to the commit only once it has been applied (`attempt` in `crates/enclave/src/session/submit.rs`).

## Test

`pytest tests/clients -k B3371`. The test on ext4 now demands the disk's own refusal.

## Cost

None.

## What is left

A write whose body has run and been undone, and which then waits past its 4 s, gets `UNKNOWN` where `TRYAGAIN` would be true. That is safe, and was not changed.
