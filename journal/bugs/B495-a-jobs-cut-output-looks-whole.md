# B495: a job's output was cut, and its status was 0

## Found by

The model that tested early answers and `keelbox exec`.

## How it showed

A job's first process exits 0, and a child goes on writing its output, so `keelbox exec` waits. A restart, or the program's end, kills that child. `keelbox exec` exits 0 with half the output.

## Cause

Confirmed. A job counted as running only until its first process ended, and a kill closes a pipe as an exit does.

## Fix

Each job has a parent of its own, a subreaper, which adopts all that the job leaves: `crates/run/src/sandbox/shepherd.rs`. A restart spares its descendants until the job's output has ended.
The program's end cannot, so a job that had left any then gives 137. The parent reports that together with the status, and dies by the same `kill` as they do, so there is no moment in between.

A process of the program's own is not the job's, even if the job hands it a descriptor. Like any server that a job talks to, it can be restarted, and the job must check its answer. It may also write straight to the job's output. So before the run stops or kills the program's processes, it looks whether any of them holds that, and the status is then 125: `crates/run/src/gate/jobs.rs`. That is so even if the process then finishes its answer.

That look was not enough. The model that tried to break it got status 0 with cut output in four ways: the restart came while the descriptor was in flight, the server took it during its grace, a SIGHUP ended the run, or the server was killed.

So when the job's last process has ended, the sandbox asks the pipe once whether it still has a writer, which counts a descriptor in flight: `crates/run/src/sandbox/writers.rs`. If so, the status is 125, whatever happens later. [The design](../a-jobs-status.md) has the reasons.

## Cost

A job that lends its output and leaves at once always gets 125. If a worker dies while the job still runs, the job must check its answer, as on Linux.

## Test

`pytest tests/clients -k B495`.

## What failed

The first fix knew a job's processes by its session and group, which a daemon leaves. Looking for whoever holds the output open was weighed next. It misses a daemon that writes into a pipe to `cat`.
A mark that processes inherit, such as an unused resource limit, needs no process, but a program can reset it.

The second fix, in 0.8.0, read the program's descriptors ten times a second, and gave 137 if a signal killed a holder of the output. It missed a worker that was killed before it was seen, and caused [B1444](B1444-a-whole-job-exits-137.md).
