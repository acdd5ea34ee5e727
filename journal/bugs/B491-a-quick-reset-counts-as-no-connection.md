# B491: a peer's quick reset gave status 125

## Found by

`test_a_peers_own_reset_leaves_the_status_alone`, once, on an overloaded machine.

## How it showed

A program sends, closes and exits 0. Its peer accepts the connection and resets it. The run exits with 125, and says that it cannot connect: `Connection reset by peer`.

## Cause

Confirmed, by stopping the run in the middle of its call. The gate learns how a connect went from the socket's pending error. If the peer has accepted and reset by then, that is the reset, and any error counted as a peer that was never reached.

## Fix

`ECONNRESET` and `EPIPE` come only from a connection that was made, so they count as the peer's own refusal, as they would a moment later.

## Test

`test_a_reset_that_comes_before_the_gate_has_looked_is_the_peers_own` in `tests/clients/test_run_beside.py`.
