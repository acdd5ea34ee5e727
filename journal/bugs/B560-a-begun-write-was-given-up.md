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

## What remains

A write that cannot begin within a second of a shutdown still gets `UNKNOWN`. Nothing tells that client from one that has closed and written again.
