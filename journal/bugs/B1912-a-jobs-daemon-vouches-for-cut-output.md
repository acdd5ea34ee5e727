# B1912: A job that left a daemon got 0 for cut output

## Found by

The model that tested the changes to runs.

## How it showed

A job handed its output to a worker of the program's, started a daemon, and ended. The worker wrote half, and was killed. The status was 0. Without the daemon it was 125.

## Cause

[The one look](../a-jobs-status.md) at a job's output comes when its last process ends. A daemon need never end, so nobody looked.

## Fix

If a job ends and leaves processes, the run looks once at the descriptors of the program's processes. If one can write the job's output, the status is 125. So it is if the output is still open and any descriptor waits in one of the program's sockets, which `scm_fds` in `/proc` shows. The first look is repeated twice a second while the output stays open, since the daemon can lend it too.

## Test

`pytest tests/clients -k B1912`.

## Cost

Those scans, for such a job. It gets 125 even if a process that it has left does wait for the program.

## Still open

A worker can get the output from the daemon and die between two looks. `test_a_daemon_does_not_vouch_for_a_loan_between_two_looks` shows that, and is expected to fail.

No rule that goes by looks can mend it. Let the daemon itself write the same bytes and close the output, at the same moments. The pipe gives the same bytes and the same end, and each look finds the same descriptors.
That job is whole, and the manual gives it 0. So the run would have to hear of the loan as it is made:

| Way | Why it fails |
|---|---|
| A socket in place of the pipe, since `SO_PASSCRED` names each writer | Tried by hand: `echo x >/dev/stdout` then fails with `ENXIO` |
| Stop each `sendmsg` with seccomp | Not built. A filter cannot see whether a message has a descriptor, and a sandbox has one listener, so all the program's messages would wait. A worker can also open `/proc/PID/fd/1` by itself |
| Give 125 for any output behind the job's end | Not built. It fails every `work &` that prints |

A daemon that is itself killed halfway gives 0 too, as in any shell. So only a job that waits for its work can vouch for it.

## What failed

Asking the pipe whether it has a writer, while none of the job's processes has it, would see a descriptor on its way. But a daemon that forks twice can escape a scan, and one that forbids tracing always does, so ordinary daemons would get 125.
