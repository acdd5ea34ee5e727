# B139: A new leader waited for the hung one to tell the time

## Found by

CI. `a_leader_that_dies_or_hangs_stalls_writes_briefly_and_fails_none` failed after three runs in which it had passed.

## How it showed

Writes waited about 190 ms, where the test allows 130. None was lost or refused. In a loop the test failed 23 times in 300, and 17 times in 200
on 0.4.0. Its clock is paused, but its random numbers are the system's.

## Cause

A replica's start takes the horizon as said, so for up to a second its reading has a doubt. The leader then gave the third replica 100 ms to
remove that, in every survey, though the third was the leader that had just hung. The test met this only if a follower began to tell the time
after the log had its first time.

## Fix

For a doubt that still dates a write, the leader waits only for members that have answered it in this tenure and in the last second.

## Test

`a_leader_that_hangs_just_after_a_follower_has_started_stalls_writes_no_longer` failed 32 times in 32 before the fix, and none in 200 after.
The first test, with its limits and workload as they were, then passed 300 times in 300.

## Cost

Until a new leader has heard a healthy third replica, a reading may keep a doubt of up to 2.5 s that this one could have removed. That is the
doubt of a group with one replica down. The same holds for about 100 ms after a silent replica returns. Such a reading can start a lifetime
that much late, or hold up `TIME` as long. A follower that hangs is still waited for during its first second of silence.

The model that read the fix found no wrong answer. By its arithmetic, an anchor that is held back for 3.5 to 5 s, beside a replica whose two clocks
are 2.5 s fast, could now miss its deadline in that window. In a group of five, a call that fails late still leaves the full wait.

## What failed

The first guesses were the fixes of B33 and B83, and a split vote. A trace showed that the election took 93 ms and had one candidate.
A pause before the test's fault would have hidden the bug.
