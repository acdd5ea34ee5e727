# B495: a job's output was cut, and its status was 0

## Found by

The model that tested early answers and `keelbox exec`.

## How it showed

A job's first process exits 0, and a child goes on writing its output, so `keelbox exec` waits. A restart, or the program's end, kills that child. `keelbox exec` exits 0 with half the output.

## Cause

Confirmed. A job counted as running only until its first process ended, and a kill closes a pipe as an exit does.

## Fix

A restart spares a job's session until its output has ended. The program's end cannot, so a job that had left a process in its group then gives 137.

Two cases remain, as for the program's own children. A writer that has left the job's session is killed by a restart, and one that has left its group is not noticed at the end.
Nor is one that the end kills in the moment between the job's exit and the look at its group.

## Test

`test_output_that_a_job_has_left_to_a_child_is_whole_or_fails` in `tests/clients/bugs/test_run_beside.py`.
