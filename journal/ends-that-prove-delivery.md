# The ends that prove delivery

## The problem

[A job's status is 0 only on proof](a-jobs-status.md), but the code listed the failures: a connection passed unless its error was marked. A peer's death ([B3024](bugs/B3024-a-job-passed-though-its-peer-died.md)) and the job's own reset ([B3025](bugs/B3025-an-unread-greeting-cost-a-jobs-bytes.md)) were not.

## The rule

`Command::is_proven` in `crates/run/src/gate/calls.rs` has the list. Every other end gives 125.

| End | Why it is proof |
|---|---|
| The peer has every byte and the close | |
| It is known how much the sandbox wrote, and the peer has taken that | After a reset, the amount is known only if an answer followed the last bytes. The answer's acknowledgement would have brought out any that were kept back |
| A process still has the TCP connection | It gets the reset, as it would anywhere |

A restart resets the connections of the processes that it kills. The first version failed the jobs that ran meanwhile, which an older test showed. So the run first lists which connections the command has, and no job answers for those.

## What was rejected

These were reasoned about, and not built.

| Option | What goes wrong |
|---|---|
| Pass only the first end | A client that closes with `SO_LINGER` 0 after its answer would fail every job beside it |
| Count every byte | A server that closes first resets the client's closing TLS alert, so plain HTTPS calls would give 125. The alert is known by its record's header and length, and left out |
| Excuse any short tail after an answer | A short order that follows a greeting looks the same |
| Fail the job even if it still had the connection | A pool that finds a stale connection and tries again would give 125 |
| Count every connection to a published port | Any of the program's clients that left would fail a job |

## What is not covered

A peer's kernel acknowledges bytes that its program may never read. Over a link, the other run tells of what it has read in steps of 32 KiB, so a shorter tail counts as read. The run's own status is unchanged by a peer's reset.
