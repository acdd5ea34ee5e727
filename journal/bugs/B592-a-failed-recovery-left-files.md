# B592: a failed recovery left its files until the host restarted

## Found by

`test_damage_is_named_and_makes_no_tenant`, on a busy machine.

## How it showed

A folder in `recovering/` was still there a minute after the recoveries had failed.

## Cause

Eight threads store chunks. At a failure the host stopped waiting for them and cleared the folder. One that ran late made it again. A restore shares that code.

## Fix

Unpacking waits for all its threads before it returns an error.

## Test

`a_recovery_that_breaks_off_leaves_no_file_though_its_last_chunks_are_still_being_stored`.
