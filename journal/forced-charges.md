# Forced charges

[B846](bugs/B846-a-publishing-script-passed-the-cap.md) to [B850](bugs/B850-messages-for-nobody-filled-a-new-host.md) were all memory that outlives its command, and whose charge was forced or missing.
The rule now is that such a charge can fail, or has a bound for the whole host. These are the callers of `Charge::force`, judged by reading.

| Where | Verdict |
|---|---|
| A published message | It can fail now |
| A run's messages at the gate | Removed, since each has its own charge |
| Read-only clients' scripts | [Bounded for the host](bugs/B1041-read-only-scripts-had-no-bound-for-the-host.md) now |
| Cursors, and the host's sandboxes | Bounded for the host |
| A file's block, a volume's request | It trims a charge that was granted |
| A small piece of a file, a tunnel, the input behind a switch to volumes | Bounded for each connection, whose own charge can fail |
| A connection's buffers, a trunk's arrivals, the reply to an S3 write, a departed run's subscriptions | The memory exists already |
| What is sent to a run: a lane's pieces, and the switchboard's notices | Not judged here. It rests on the limits of a run's links |

A hub's first messages and the scripts have budgets of their own, and do not rely on the shares. A share never refuses a tenant's first 96 KiB,
and nothing can shed memory that no connection holds.
