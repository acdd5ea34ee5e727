# B1850: the loss of a witnessed frame behind the newest passed for a power cut

## Found by

Reading the witness's start, to give its appends [lanes](../witness-lanes.md). The model of frames then showed it.

## How it showed

It was not seen on a fleet. Several appends overlap and all count, the power goes, and one frame in the middle is damaged. The disk passed for whole, though it lacked an anchor that it had vouched for.
The same on a second replica of the group would lose an acknowledged write with no alarm.

## Cause

A start checked that the newest frame was at least the noted one, and that the frames which it named were there. A frame names only those that were durable when it was written, so the up to four that were under way with it were checked by nothing.

## Fix

`has_every_frame` looks for every frame up to the highest note. It is a pure function, which the model calls too.

## Test

`the_loss_of_any_frame_that_counted_marks_the_disk` in the ledger's store. In `checks/model/tests/frames.rs`, the planted bug `NoteVouchesForOneFrame` is the old rule, and breaks the model.

## Cost

None. The model shows that a plain power cut still never passes for damage.
