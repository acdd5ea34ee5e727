# B1920: a second append removed a witness's old files after the first had failed

## Found by

The model that tested the witness's [lanes](../witness-lanes.md), by reading. It came with them, and is in no release.

## How it showed

It was seen on the store's own files in a test, and not on a fleet. A replica starts, and the write of its first frame fails, as on a full disk. A second append begins before the witness loop has heard of that, and succeeds.
The next start found the disk whole, without the rows and cargo that it had vouched for before. The same on a second replica could lose an acknowledged write with no alarm.

## Cause

A start's first frame carries every row, and its sync then removes the old files. But the list of those went to the first frame that was written, whichever that was.
With one file, the second append failed too, since the first had removed that file. With lanes, the second has a file of its own.

## Fix

The first append takes the list before anything can fail. If it fails, the old files stay for the next start.

## Test

A test in the ledger's store failed without the fix. Since [B1924](B1924-a-frame-outlasted-the-rows-that-it-relied-on.md), no second append can begin there, and the test asserts that.

## Cost

None.
