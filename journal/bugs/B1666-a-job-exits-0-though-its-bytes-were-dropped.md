# B1666: a job exits 0 though its bytes were dropped

## Found by

The model that tested the clients.

## How it showed

A job wrote to `--records`, `--connect` or `--link`, and closed without reading. Nothing took effect, and `keelbox exec` exited 0. The run exited 125 at its own end.

## Cause

The gate does not know whose connection it carries, so each failure to deliver counts against the run.

## Fix

A job's exit waits for the outgoing connections that the sandbox closed while it ran. If one was not delivered, or makes no headway for 10 s, the status is 125: `crates/run/src/gate/calls.rs`, and [the design](../a-jobs-status.md).

## Test

`pytest tests/clients -k B1666`.

## What failed

These were weighed, and not built:

| Way out | Its price |
|---|---|
| Look up who has the socket | Such a job has closed it by then |
| Stop each `connect` of a job's, to note its socket | A signal can fail a call that never waits, as in B879 |

## Cost

A job can get 125 for another process's bytes. In a run with outgoing ports, each job reads the table of connections twice, and its exit takes one more round trip.
