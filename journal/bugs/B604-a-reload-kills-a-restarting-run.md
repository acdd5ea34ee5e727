# B604: A signal to reload killed a run that was starting afresh

## How it showed

A run with `--restart` has lost its owner, and waits for the fleet before it starts its program again. SIGHUP, as for gunicorn's reload, killed the run. So would a log rotation's SIGUSR1.

## Cause

A run starts afresh by executing itself, which takes its handlers away. It had new ones only once the volume was open.

## Fix

It blocks those signals across the execution, and then drops them until there is a program. Signals to stop still end it at once.

## Test

`test_a_signal_to_reload_spares_a_run_that_is_starting_afresh` in `tests/clients/test_run_early.py`.
