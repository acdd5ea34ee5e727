# B1667: Ctrl-C does not stop the script that started a run

## Found by

The model that tested the clients.

## How it showed

Ctrl-C during `keelbox run` or `keelbox exec` ended that step, and the shell script went on to its next. `ssh -t` does the same.

## Cause

The outer terminal is raw, so only the program gets SIGINT. The run then exits with 130, and does not die of the signal.

## Fix

It is open, and no fix has been tried. A script that checks the status stops.

## Test

`pytest tests/clients -k B1667`, which is expected to fail.

## Cost

None, since nothing was changed.
