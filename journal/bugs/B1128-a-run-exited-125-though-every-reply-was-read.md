# B1128: a run exited 125 though its program had read every reply

## Found by

The model that reviewed the fixes. It was in no release.

## How it showed

A client of `--records` closed with a reset (`SO_LINGER` 0) after a request of 16 KiB or more, or after a failed write. Or it left the replies of a long pipeline of reads unread. The status was 125, where 0.7.0 gave 0.

## Cause

The fix of B876 took every reset after a long burst for a sign that requests had been cut.

## Fix

A reply makes the client's kernel send what it has kept back. So a burst is whole if a reply was written after its last byte came.

After a failed write, the run looks in the kernel's table whether the client has read all its replies: after 20 ms, and then after waits that double. Once it has, a reset no longer counts for that failure: `crates/run/src/gate/witness.rs`.

## Test

`pytest tests/clients -k B1128`. After a reset at once, the test allows 0, or 125 with its message.

## Cost

**A part is a limit,** which the manual states: 125 means "not proven", and that is true. A reset between the reading of an error and the next look still gives 125. So does a reset amid a pipeline of reads that is still arriving, since its lost end may have held a write.

## What failed

A reset looks the same whether the client asked for it or left replies unread. Forgiving old failures would give 0 to a program that never heard of a lost write.

Linux counts the two kinds of reset apart, but only for a whole network namespace. And a reply that crosses the close counts as neither, so that way could give 0 for an error that nobody read. It was not built.
