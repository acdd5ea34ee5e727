# A job's status is 0 only on proof

## The problem

`keelbox exec` gave 0 for output that a dying worker had cut ([B495](bugs/B495-a-jobs-cut-output-looks-whole.md)), 137 for output that was whole ([B1444](bugs/B1444-a-whole-job-exits-137.md)), and 0 for bytes that reached nobody ([B1666](bugs/B1666-a-job-exits-0-though-its-bytes-were-dropped.md)). Mending either of the first two made the other worse, since Linux does not say who closed a pipe, or why.

## The rule

0 means that the job ended well, and that all it sent was delivered. 125 means "not proven". That is true in each doubtful case, so nothing has to be guessed.

| Option for lent output | Result |
|---|---|
| Watch its holders, as 0.8.0 did | Ten scans a second, and four tests that were expected to fail |
| Trace every process | Each signal to a server passes a tracer |
| **Ask once, at the job's last process's end** | Chosen. A job that waits for the program keeps its status |

A single look has no second chance, and that showed a trap in the design. All jobs were started from threads with one table of descriptors. So the fork of one job held the pipes of another until its `exec`, which can wait for the volume, and an innocent job would have got 125. Each job's thread now has a table of its own.

## Connections

A closed socket has no owner, so a job answers for all that were closed while it ran. Three simpler forms fail:

| Form | What goes wrong |
|---|---|
| Wait until the relay has ended | It lasts until the peer closes too, which a server need never do. So a connection is marked once the peer has every byte |
| Know only the accepted connections | A port whose places are taken leaves the job's in its backlog. The kernel's table has those |
| Wait for every closed connection | One stalled peer would fail every later job. So those that were closed before the job began are listed, and left out |

A peer that takes nothing for 10 s fails the job, and keeps its connection: that may be the program's.

## What it costs

In a run with outgoing ports, a job reads the table of connections at its start and its end, and waits one more round trip, since the records answer early. Other runs pay nothing. This was counted from the code, and not timed.
