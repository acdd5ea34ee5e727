# B600: A job took half its input for the whole

## How it showed

`keelbox exec -- sh -c 'cat >part; mv part whole'` replaced a good file with half of one if `keelbox exec` was killed, or if its input was a connection that was reset.
In a like script, 11 of 20 jobs saw the end of their input before their SIGHUP. A job that ignores that signal always did.

## Cause

Only `keelbox exec` held the pipe's writing end, so any end of that process looked like the end of the input. `keelbox run` kills its program first, and a job had no such rule.

## Fix

The run keeps the pipe open too, until the client says that the input has ended, or no reader is left. A client whose input fails has the job's group killed.

A job that ignores SIGHUP therefore waits for ever for an input that was cut. Killing it would also kill `nohup` jobs that never read theirs.

## Test

`test_a_job_never_takes_half_its_input_for_the_whole` in `tests/clients/test_run_control.py`.
