# B40: `TIME` went back

## Found by

The model that tested the ledger.

## How it showed

After a replica's restart, `TIME` leapt ahead and fell back by up to 441 ms, and `PTTL` rose.

## Cause

Both told a majority's `latest`. A new start's is the horizon, up to a second ahead, and the next majority need not include that start. Only `earliest` binds later readings.

## Fix

`tell` in `resp/src/commands/expiry.rs` answers only when both ends of the doubt give the same answer, and else waits for `latest` to be heard to pass. So the
time is no earlier than the request, and holds on any host.

## Test

`tests/clients/test_ledger_time.py`, for `TIME` and `PTTL`.

## Cost

A second round trip to the ledger when the replicas' answers fall in different milliseconds, and rarely for `TTL`. With no leader these commands wait from about 1 s
on, where they went on for 3 s. Not measured.

## What failed

Telling `earliest` at once was dropped on paper. With no leader it lags by seconds, and `PTTL` would promise a key more time than it has.
