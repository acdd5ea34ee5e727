# B1662: a fresh start lost a SIGTERM

## Found by

The model that tested the clients.

## How it showed

A run with `--restart` got SIGTERM just after it had killed its program. It started the program again, and ran on.

## Cause

A stop was noted only when its signal was passed on. After the kill, nothing took the signals that the handler caught.

## Fix

The handler itself notes the stop: `StopWatch`, in `crates/run/src/signals.rs`. Once the run has decided to start again, such a signal ends it, as it does early in any start.

## Test

`pytest tests/clients -k B1662`.

## Cost

None is known.
