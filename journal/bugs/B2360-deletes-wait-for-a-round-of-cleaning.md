A trace of each chore then showed which condition held. Sizes are in MiB, on ext4:

| Seconds | Free | The reserve | The base tree | Its runs | Dead among the values | Writers are held |
|---|---|---|---|---|---|---|
| 0 | 68 | 59 | 31 | 5 | 38 | No. The first sweep begins |
| 13 | 58 | 77 | 38 | 18 | 47 | Yes, since room is scarce |
| 22 | 61 | 88 | 38 | 30 | 34 | Yes, and there are too many runs |
| 46 | 66 | 91 | 38 | 47 | 6 | Yes |
| 56 | 71 | 91 | 47 | 28 | 6 | Yes. The sweeps have ended, and the runs are being pushed |

**Cleaning made the disk fuller.** A short record's dead bytes are its entry in its commit. Moving its value frees those, and writes another entry to a run, while the old one stays hidden in the base tree.
The reserve holds the size of the tree, and so grows by as much again. On a full disk sweeps go ahead of pushes, so nothing took the hidden entries out until the last dead byte had gone.
Room became scarce, which holds writers for as long as there is cleaning to do.

## Fix

A segment is **thin** if its dead bytes are under twice the entries of its live values. Thin ones now wait until the last round has been pushed. While room is scarce they also wait until the tenant is idle, so
they still go in the end. A volume's store that waits for room lifts both conditions.

Each option ran once in the test on ext4, on a machine with four to six times as much work as cores. So the seconds are rough, and the count of steps also depends on where the filling happened to stop. [The patch](B2360-trials.patch) has them all.

| Option | The longest hold, s | All holds | The chores' steps |
|---|---|---|---|
| None | 48 | 50 | 8,115 |
| Too many runs do not hold writers on a full disk | Over 30, and the runs piled up to six | | |
| Hauls gather as on a roomy disk | Over 30 | | |
| Pushes go first while there are too many runs | 15 | 25 | 7,156 |
| Thin segments wait for the pushes | 11 | 23 | 11,248 |
| Thin segments wait while the disk is full | 2.9 | 13 | 9,842 |
| Both of those | 3.1 | 18 | 10,936 |
| **They wait for the pushes, and while room is scarce** | 1.0 | 3.4 | 4,883 |

It can write more in all, since each round is now pushed by itself. A tenant that goes on filling the disk gets the room as it comes free.

**A write that is sure to be refused is no longer run to its end.** Once writes have been held for 2 s, one that has written something stops at the first block or allowance that it lacks.
A delete of 2,000 keys had gone on to fetch all their leaves, and then run again as long work. This part was not timed by itself.

## Test

`deletes_give_room_back_with_one_copy` counts the steps of chores for which writers are held. The most was 1,528, and is now 48. With three copies on one disk it fell only from 756 to 448, which was not traced.

The test on real filesystems is unchanged. It runs beside the Rust tests, which leave it its cores.

## What is left

Cleaning a full disk still reads the doomed segments once for each step, since a hurried haul gathers no more than a step's values.
