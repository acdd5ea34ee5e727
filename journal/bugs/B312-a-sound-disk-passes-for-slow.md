# B312: A host handed its tenants over after a brief delay of its disk

## How it showed

With no fault made on purpose. An idle simulated owner handed its only tenant over. So did real ones during bulk loads on a very busy machine, and they got the tenants back 12 s later.
That failed `test_a_mirror_gives_up_what_a_failed_restore_has_sent_it`. The rule is older than the planner. Nothing was lost, but a move interrupts uploads.

## Cause

The log reports its last append's time for 2 s, and `view/disk_speed.rs` samples it ten times a second. Three things followed:

- One slow append, with none after it, passed for 2 s of them.
- So did an append that a pause of the process had held up. The pause made one sample late, and the rule looked at the usual lateness.
- A neighbour that had not appended lately reported zero, and passed for infinitely quick, even on the same disk.

The first two were confirmed in the simulator. The first was also confirmed with three real hosts: syncs of 150 ms during 50 ms of writes moved a tenant. That the failed test had this cause is
likely, from the 12 s, and not proven, since the verdict was not logged.

## Fix

A verdict also needs 15 slow findings among the last 20. A sample is a finding only if an append was under way or had ended since the sample before, and some neighbour has synced lately. Each is judged
by the limit of its own time, plus the pause that the sample shows. The verdict is logged, with the neighbours' times.

Two simpler rules were rejected on paper. Counting only appends that have ended would miss a disk that hangs in one. Judging old appends by the neighbours' present times would blame a shared disk as it recovers.

The price is that a slow disk under few writes is noticed only after up to 15 of them. One append that hangs for 1.5 s, just after the neighbours' were quick, still counts, as it must for a dead disk.

## Test

`checks/sim/tests/placement/delays.rs`. The stories of a few slow appends and of brief pauses failed before the fix. That of a shared disk passed before it too, and two more show that a slow or hung disk still
loses a quiet tenant. Idle neighbours have a unit test beside the rule.
