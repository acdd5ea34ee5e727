# B1500: a killed replica still answered, in the ledger's tests

## Found by

CI, which refused a round of work for it.

## How it showed

`every_witnessed_verdict_is_true_while_five_swing_between_two_twins` failed with "a read missed a published record". Its seed 19 failed 2 of 48 repeats.
The seed fixes the faults, but not the order of the tasks.

## Cause

The fault was in the tests' network, and not in the ledger. A kill copies the replica's disk as a power cut would leave it, and cancels its connections.
The dead replica's witness loop could still take one turn. In that turn it finished a sync on the disk that had been left behind, and wrote "witnessed".
The task that carries a connection chose at random between the cancellation and the bytes, so the answer sometimes arrived. No real machine speaks after its power has gone.

Only this story could show it. A majority was two twins and one other replica. When the twins were cut off, that replica's disk was the only one left that should have had the anchor.

Two traced failures agreed. In each, the two missing slots were vouched for in the millisecond of the kill, after the replica had ended, and its next start found the slot before them.

## Fix

The connection looks at the kill first. The story's seeds, faults, workload and assertions are unchanged.

## Test

`nothing_that_a_process_writes_after_its_death_arrives` in `ledger/tests/ledger/net.rs`. Seed 19 then passed 200 of 200 repeats.

## Cost

None.

## What failed

Reading suggested holes in the take-over of anchors, in excusing, and in the laps of the witnesses' files. None was there. A trace of each start, each take-over and each majority found the cause in minutes.
