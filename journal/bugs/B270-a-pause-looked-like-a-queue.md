# B270: A host's short pause could look like a queue for 20 s

## Found by

Reading the pacer, after one of three runs on a quiet machine had a p99 of 40 ms where the others had 36. It is not proved to be the cause of that run.

## Cause

A host takes the least delay of the last 10 to 20 s for the path's own, and leaves twice the excess between its messages. It read the clock once, and then read its sockets. If the thread lost its core for 2 ms in between, an answer that came meanwhile
seemed up to 2 ms quicker than the path allows. Every later answer then looked queued, and the gap rose to as much as 4 ms.

## Fix

Each answer is timed after it has been read, so no delay is ever too short.

## Test

None: the simulated clock does not move within a poll.
