# B3260: a killed sandbox's half answer could end in order

## Found by

CI, when a test of [B25](B25-half-an-answer-looks-whole.md) failed once.

## How it showed

The sandbox's first process was killed from outside. A client then read an orderly end behind what the program had sent so far, where it should get a reset. That happened in 8 of 150 kills, and in 28 of 300 on an earlier build.

## Cause

The gate takes a close for the program's own if the first process still lives, and it judged that by whether the process's channel was open. But the process has several threads, and its descriptors close only with the last of them.
Linux kills the sandbox's other processes once every thread has *begun* to exit. So a worker's socket could close first. That order is from reading, and was not traced.

## Fix

The first process also counts as dead once `/proc` shows that it has begun to exit.

## Test

`pytest tests/clients -k B3260`, which kills 40 sandboxes. It failed 4 of 4 times without the fix, and passed 20 of 20 with it.

## Cost

One read of a file in `/proc` for each connection that a program closes. It was not timed.
