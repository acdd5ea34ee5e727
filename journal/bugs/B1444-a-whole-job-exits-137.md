# B1444: a job exits 137 though its lent output is whole

## Found by

The model that tried to break the fix of [B495](B495-a-jobs-cut-output-looks-whole.md), which caused it.

## How it showed

A job handed its output to the program, which wrote all of it. The status was 137 if a restart came while a slow reader still took that output. So it was if a pool ended a worker just after it had closed the output, or if a holder died of SIGPIPE, as in `yes | head`.

## Cause

The run asks whether the command still runs once the output has been delivered, and not when it was closed. And any signal counts that kills a holder of the last look.

## Fix

The run no longer guesses. Output that is still open after its job's last process gives 125, "not proven", with a message that names the way out: the job waits until the program has closed it. Such a job keeps its own status, whatever then becomes of the worker. See [the design](../a-jobs-status.md).

## Test

`pytest tests/clients -k B1444`.

## Cost

A job that lends its output and leaves gets 125 even if the output is whole.

## What failed

0.8.0 looked at lent output ten times a second, and excused SIGTERM and SIGPIPE. A close and a kill between two looks cannot be told from a kill alone, so it was wrong both ways. These were weighed, and not built:

| Way out | Its price |
|---|---|
| Trust a command that exits 0 | So does one that ends with the descriptor still in its queue, or with a thread amid the answer. B495 returns |
| Order the pipe's end and the holder's death | Linux closes the files before it reports the death, so the order is the same in both cases |
| Hold each holder at its exit, as for B1125 | Every signal to a serving program then passes through a tracer, and can interrupt its waits |
