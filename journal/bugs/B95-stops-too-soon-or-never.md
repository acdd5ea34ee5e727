# B95: SIGTERM ended a run too soon, and Ctrl-C never

## Found by

The model that tested programs and volumes.

## How it showed

A program that saved 120 MiB over a link of 10 MB/s was killed 5 s after SIGTERM. On a terminal, no key ended the wait for paused hosts.

## Cause

The 5 s were for one barrier, which waits behind all earlier changes. And our terminal is raw, so a key became a signal only inside the sandbox.

## Fix

The run ends after 5 s in which the fleet has anchored or confirmed nothing. A key that the program's terminal turns into SIGINT or SIGQUIT also counts as a request to stop.

## Test

`tests/clients/test_run_starts_and_stops.py`: the two tests marked B95.

## Cost

None.

## What failed

Nothing. A link so slow that one change of 2 MiB takes over 5 s still counts as silent.
