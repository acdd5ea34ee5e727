# B1444: a job exits 137 though its lent output is whole

## Found by

The model that tried to break the fix of [B495](B495-a-jobs-cut-output-looks-whole.md), which caused it.

## How it showed

A job handed its output to the program, which wrote all of it. The status was 137 if a restart came while a slow reader still took that output. So it was if a pool ended a worker just after it had closed the output, or if a holder died of SIGPIPE, as in `yes | head`.

## Cause

The run asks whether the command still runs once the output has been delivered, and not when it was closed. And any signal counts that kills a holder of the last look.

## Fix

The sandbox looks at lent output ten times a second, and once more before a restart. Once it finds the output closed while the same command goes on, the output is whole for good: `Loan`, in `crates/run/src/sandbox/borrowers.rs`.

A close and a kill between two looks cannot be told from a kill alone. So B495's fix was undone for SIGTERM and SIGPIPE, by which pools and pipelines end workers that are done.

## Cost

If one of those two signals kills a worker in the middle of its output, and the command goes on, the job keeps its own status, as in 0.7.0.

A look at a pipe waits while a writer is inside `splice`. A restart waits two seconds for that at most.

## Test

`pytest tests/clients -k B1444`.

## Still open

Any other signal that kills a worker between its close and the next look still gives 137. So does the command's own end in that time. Both have an expected-failure test.

B495's fix was kept, since cut output with status 0 is worse than whole output with 137. These were weighed, and not built:

| Way out | Its price |
|---|---|
| Trust a command that exits 0 | So does one that ends with the descriptor still in its queue, or with a thread amid the answer. B495 returns |
| Order the pipe's end and the holder's death | Linux closes the files before it reports the death, so the order is the same in both cases |
| Hold each holder at its exit, as for B1125 | Every signal to a serving program then passes through a tracer, and can interrupt its waits |
