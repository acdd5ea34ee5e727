# B560: a half-closed client got 503 for a write that took effect

## Found by

`test_s3_half_close.py`, once, on a loaded machine: a relayed `DELETE` got 503. Its message was not kept, and 7,942 such requests at a load average near 100 did not repeat it.
Pausing the ledger for 1.3 s repeats the symptom every time, so the first cause below is the likely one, though it is not proved for that run.

## Cause

[B292](B292-half-closed-client.md)'s time limits are there to keep a write from beginning late. They did more than that.

1. They dropped the whole request, even if its write had been applied and only waited for a disk or the ledger. That undid nothing, and hid the answer.
2. The 250 ms within which a client must shut its side ran until the host noticed the end. A host that was slow to look took a prompt client for one that had given up.

## Fix

At the limit, a `Cutoff` bars the request's transactions from running. The request is dropped only if none has run. A relay passes the cutoff on by shutting its own side of the tunnel, and waits for the owner's answer.
An owner of 0.6.0 takes that for a close, and drops the request, so its relay says `UNKNOWN` as before.

A client counts as having waited only if its input was seen open after the 250 ms.

## Test

`pytest tests/clients -k B560`, direct and relayed, and one in `http/parting.rs` on a paused clock.

## A race in the fix

CI once got `TRYAGAIN the body could not be read` for a relayed write that had been given up. A relay can meet its client's end, and shut the tunnel, while it still holds the last of the body.
The owner then sees a body that was cut off, and says so. Nothing was stored, but the manual promises `UNKNOWN`. A relay whose cutoff has passed now says that in place of the owner's 503 or a lost link's `TRYAGAIN`.

The failed test passed 30 runs of 30 before the change. Forty held writes at once, of 20 to 137 kB, showed the message in 6 runs of 6 before it, and in none of 12 after.
Since B661 a relay breaks such a body off itself, so that bug's test guards this too. With the substitution taken out it failed 10 runs of 10, with `TRYAGAIN` for 158 writes of 160.

## What remains

A write that cannot begin within a second of a shutdown still gets `UNKNOWN`. Nothing tells that client from one that has closed and written again.

In most of those runs, a few writes of 125 kB or more began after their second. That was [B661](B661-a-large-half-closed-write-begins-late.md).
