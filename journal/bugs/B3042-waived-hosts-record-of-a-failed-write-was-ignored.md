# B3042: waiving the two hosts that had recorded a failure revived the write

## Found by

A model, testing the archive.

## How it showed

An upload reached both mirrors, one of which died. It got `FENCED`, once the other two holders had recorded its commit as void. The ledger went back while those two were down, and `reinstate --without` them kept the third one's copy.

## Cause

The answer was certain once any two holders had the record. A holder could then have the commit and not the record.

## Fix

No reinstatement can mend that: the third disk is the same if the write was acknowledged and its anchor lost. That was first taken for a proof that nothing can. But it only shows that the answer was given too early.
It is now certain only once every holder that may have the commit has the record too. A mirror that has had no attachment since the commit was sealed is left out, and is sent nothing more in that generation. [The design](../remembering-heads.md#voids) has the options.

## Test

`a_write_is_in_doubt_while_a_holder_has_its_commit_and_not_its_void`, in `checks/sim/tests/stories/voids.rs`. The test beside it shows that a mirror which died earlier causes no doubt.

## Cost

A failed write gets `UNKNOWN` in place of `TRYAGAIN` or `FENCED` if a mirror that may have its commit does not answer within 0.75 s. The answer waits for the slowest such holder.
