# One way to kill

## The problem

A killed process closes its pipes and sockets as if it had finished. The run killed in three ways, and each let somebody take half a stream for the whole ([B1661](bugs/B1661-a-killed-jobs-connection-ends-in-order.md), [B1665](bugs/B1665-a-job-takes-a-cut-stream-for-whole.md)).

## The options

| Option | Result |
|---|---|
| SIGHUP, and later kill whoever sleeps on the cut input, as 0.8.0 did | The SIGHUP ends `cat`, and the sink behind it stores half |
| Kill all at once, by the namespace or a cgroup | A job has no namespace of its own, and a run may have no right to make a cgroup. Neither resets a connection |
| **Stop, reset, kill** | Chosen. Nobody runs once the first has died, and no connection is made between the look and the kill |

## The races

- A shell with job control goes on to its next command when a child stops, so parents are stopped first.
- Linux wakes a stopped group that a parent's death has orphaned, so children are killed first.
- SIGSTOP for a process goes to one thread, which may be in a call to the volume while the others run. So each thread gets its own.
- The death of `keelbox exec` also closes the job's outputs. `tee` would die of SIGPIPE before the stop, and its reader see an end. So only a message from a live `keelbox exec` closes an output, just as only a message ends the input.
- A connection that its owner has closed for writing is left alone, since a reset would drop the tail of a whole answer.

The plan left out a server that dies of SIGTERM itself. But a restart already holds that at its exit, with its files open, so the same reset applies.

## What it costs

A job whose input is cut runs no clean-up. Pipes and Unix sockets have no reset, so a spared reader of one still sees an ordinary end.
