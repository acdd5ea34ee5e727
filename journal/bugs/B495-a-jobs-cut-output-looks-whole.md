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

A process of the program's own is not the job's, even if the job hands it a descriptor. Like any server that a job talks to, it can be restarted, and the job must check its answer. It may also write straight to the job's output. So before the run stops or kills the program's processes, it looks whether any of them holds that, and the status is then 137: `crates/run/src/gate/jobs.rs`. That is so even if the process then finishes its answer.

That look was not enough. The model that tried to break it got status 0 with cut output in four ways: the restart came while the descriptor was in flight, the server took it during its grace, a SIGHUP ended the run, or the server was killed. Two things were added, in `crates/run/src/sandbox/borrowers.rs`:

- When the job's last process has ended, the sandbox asks the pipe itself whether it still has a writer, which counts a descriptor in flight. If so, the output is whole only if the same command still runs after its end, and has not been told to stop.
- While a job is followed, the run notes which of the program's processes hold its output. If a signal other than SIGTERM or SIGPIPE kills one, the status is 137.

## Cost

A program that closes a job's output and ends at once can give that job 137, though the output was whole. While any job runs, the run reads the program's descriptors ten times a second, for at most a twentieth of one core. Each holder of a job's output beyond the fourth takes the place of one connection.

## Test

The tests marked B495 in `tests/clients/test_run_beside.py` and `tests/clients/test_run_control.py`.

## What failed

The first fix knew a job's processes by its session and group, which a daemon leaves. Looking for whoever holds the output open was weighed next. It misses a daemon that writes into a pipe to `cat`.
A mark that processes inherit, such as an unused resource limit, needs no process, but a program can reset it.

The second fix followed only four holders for each job, to save descriptors, and so missed the kill of a fifth. It also caused [B1444](B1444-a-whole-job-exits-137.md).

## Still open

A worker can be killed before the run has seen it with the output, while the program goes on. The same holds for the command itself, if it dies before the job does and the job ends before the run. Linux says neither who closed a pipe nor whose queue a descriptor waits in, so only tracing every process would tell. `test_a_job_fails_if_a_worker_is_killed_before_it_takes_the_output` is expected to fail.

A worker that dies of SIGTERM or SIGPIPE while it has the output goes unnoticed too: B1444 says why. So does a fifth holder, while connections use all of the run's descriptors.
