# B600: A job took half its input for the whole

## How it showed

`keelbox exec -- sh -c 'cat >part; mv part whole'` replaced a good file with half of one if `keelbox exec` was killed, or if its input was a connection that was reset.
In a like script, 11 of 20 jobs saw the end of their input before their SIGHUP. A job that ignores that signal always did.

## Cause

Only `keelbox exec` held the pipe's writing end, so any end of that process looked like the end of the input. `keelbox run` kills its program first, and a job had no such rule.

## Fix

The run keeps the pipe open too, until the client says that the input has ended, or no reader is left. If the client goes before that, the job is killed with all its processes: [B1665](B1665-a-job-takes-a-cut-stream-for-whole.md).

At first such a job got SIGHUP, and was killed only once `/proc` showed it asleep on that pipe, so that `nohup` jobs lived on. That missed a reader behind another pipe.

## Test

The tests marked B600 in `tests/clients/test_run_control.py`.

## Cost

A job that is to outlive `keelbox exec` needs an input that has ended, such as `/dev/null`.
