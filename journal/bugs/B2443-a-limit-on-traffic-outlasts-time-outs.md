# B2443: a limit on traffic can outlast the time-outs of an upload, and of a run's records

Both ended in an answer that leaves doubt, so no promise about data is broken. A client over its rate should be refused before it gives up.

## Found by

- With `--traffic 25KiB`, boto3's `put_object` of 2 MiB ended in `ReadTimeoutError`, at the owner and relayed. Uploads that needed 19 s succeeded, as did 80 MiB in parts at 1 MiB a second.
  In three trials with a shorter time-out, the abandoned upload did not land over a later one.
- With `--traffic 100KiB`, a run wrote a file of 1.5 MB and then sent three `INCR`s. Each failed after 4.4 s, and none had run.

## Cause

The sockets take the whole upload at once, so boto3's 60 s for an answer begin while the owner is still reading at the tenant's rate. A run's records wait on one connection behind its files' data.

## Fix

**An upload.** The host cannot know when its client has finished sending, since the sockets between them hold anything from 100 KB to 10 MB. Only the last of these was built.

| Option | Verdict |
|---|---|
| Take the last few MiB at once, as a debt | Ten parts at a time would shut the tenant out for minutes |
| The same, and repay that at half the rate | A long upload either outruns the limit, or has its later parts refused |
| Refuse an upload whose last few MiB would take over a minute | It refuses uploads that succeed across a network with small buffers, and leaves no way to store such an object |
| Send a whole `100 Continue` now and then | Older releases of Go's client fail after five |
| **Send one byte of a `100 Continue` every 20 s, and the rest ahead of the answer** | A time-out for each read starts again, and a client sees one more such response for each 500 s |

The client's own host does it, so it needs no word of the limit. It counts only the seconds in which it is not waiting for the client, and in which at most 16 MiB are left. A client that is slow itself sees nothing new.

**A run's records.** The answer must not pass the change that came before it, so the request can only wait or be refused. The owner tells the run its limit. While over a second's worth of changes is unanchored, the run sends nothing behind them from the
first such request on. If the conversation gives up a lane none of whose unanswered bytes has left the run, those are withdrawn, and the client is told `TRYAGAIN`. Slowing the program's `write` instead would not do: the kernel's cache takes the data first.

## What is left

- A client that has not sent `Expect: 100-continue` [gets no such bytes](B2801-nodes-fetch-fails-on-a-slowed-upload.md).
- A time-out that covers a whole request, or a write that is blocked for a minute, can still end first. In the second case the body is incomplete, so the upload has had no effect.
- A run's request can still get `UNKNOWN` if it left behind under a second's worth of changes, and the tenant's other clients then held those up for 4 s.

## Test

`a_client_that_has_sent_all_hears_something_while_its_upload_is_read_slowly` in `crates/s3/src/http/signs.rs`, and `a_request_that_waits_behind_a_slowed_file_is_refused_and_never_runs` in `checks/sim/tests/early.rs`.
