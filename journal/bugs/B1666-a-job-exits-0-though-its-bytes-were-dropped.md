# B1666: a job exits 0 though its bytes were dropped

## Found by

The model that tested the clients.

## How it showed

A job wrote to `--records`, `--connect` or `--link`, and closed without reading. Nothing took effect, and `keelbox exec` exited 0. The run exited 125 at its own end.

## Cause

The gate does not know whose connection it carries, so each failure to deliver counts against the run.

## Fix

It is open.

## Test

`pytest tests/clients -k B1666`, which is expected to fail.

## What failed

These were weighed, and not built:

| Way out | Its price |
|---|---|
| Look up who has the socket | Such a job has closed it by then |
| Fail every job that ran meanwhile | A job that has done its work exits 125 for the program's connection, and may be run twice |
| Stop each `connect` of a job's, to note its socket | A signal can fail a call that never waits, as in B879 |

## Cost

None, since nothing was changed.
