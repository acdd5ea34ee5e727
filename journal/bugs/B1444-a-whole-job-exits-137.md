# B1444: a job exits 137 though its lent output is whole

## Found by

The model that tried to break the fix of [B495](B495-a-jobs-cut-output-looks-whole.md), which caused it.

## How it showed

A job handed its output to the program, which wrote all of it. The status was 137 if a restart came while a slow reader still took that output. So it was if a pool ended a worker just after it had closed the output, or if a holder died of SIGPIPE, as in `yes | head`.

## Cause

The run asks whether the command still runs once the output has been delivered, and not when it was closed. And any signal counts that kills a holder of the last look.

## Fix

It is open. The question should be asked when the pipe ends, and SIGPIPE should not count. A close and a kill between two looks cannot be told from a kill alone.

B495's fix was kept, since cut output that passes for whole is worse.

## Test

`pytest tests/clients -k B1444`, which are expected to fail.
