# B2420: through `keelbox connect`, a closed connection's write landed over a later one

**Fixed.** No release had it.

## Found by

Reading when a conversation stops reading, and then real processes with no fault.

## How it showed

A client sent `INCR` of a key that was about to expire, `SET k old` and a pipeline of 350 KB, and closed. Another connection then had `OK` for `SET k new`, and `k` was `old` afterwards: 10 times of 10, and never without the pipeline.
With `keelbox connect` paused for a moment, and a second connection that closed too, it was 6 of 12.

## Cause

A close waits in the client's own socket, behind input for which the port has no room. That socket was asked about only after a full read, and only until it had drained. But a conversation stops reading while its owner is behind,
or while a login waits. What then piled up gave no read, so the close was not seen.

A close that had arrived was also given its place without a look for hidden ones, and so could pass an earlier one.

## Fix

A second epoll reports each arrival of input, and a connection with 16 KiB unread counts as backed up until it has less. Every look that lets a request or a close past asks about those.
That costs each read one more system call, and each arrival on another connection one: a development build took 22 µs for a `SET` where it had taken 21, and 4.1 for 3.3 in deep pipelines, in two runs of 50 clients. The count of reads by which a missed close was recognised is gone.

## Test

`test_a_write_whose_close_waits_behind_unread_input_lands_over_no_later_one`.
