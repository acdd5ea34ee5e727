# B312: A host hands its tenants over after a brief delay of its disk (open)

## How it showed

Twice, with no fault made on purpose. An idle simulated owner handed its only tenant over. So did a real one during a bulk load on a very busy machine, and it got the tenant back 12 s later.
That failed `test_a_mirror_gives_up_what_a_failed_restore_has_sent_it`. The rule is older than the planner. Nothing is lost, but a move interrupts uploads.

## Cause

By reading: the log reports its last append's time for as long as that is recent, and `view/disk_speed.rs` samples it ten times a second. So one slow append, with none after it, can pass for 2 s of them.

## Fix

None yet. The rule should ask for several slow appends, and not only several samples.

## Test

None.
