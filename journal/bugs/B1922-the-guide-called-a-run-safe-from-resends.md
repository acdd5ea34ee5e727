# B1922: the guide called a run's program safe from resent writes

## Found by

The model that tested the statement of [B4](B4-woken-host-runs-an-abandoned-write.md)'s limit. The sentence is in no release.

## How it showed

Default redis-py sent one `INCR` under `keelbox run --records`. The reply was held, and the run and its program were paused together for 6 s, as a host can pause an enclave. The call returned 2 with no error, three times out of three.
After a pause of 1 s it returned 1. With only the network held, for 7 or 14 s, it got an error in time and was not sent again.

## Cause

The run answers within four seconds only while it runs. After a pause, the client finds its time-out over, and sends the write again on a new connection.

## Fix

It is B4's limit, since the run cannot tell that write from a new one either. The guide now says so. It also says that a condition does not stop a late write if the key has come back to its old state.

## Test

`pytest tests/clients -k B1922` asserts the limit, and that turning resending off avoids it.

## Cost

None.
