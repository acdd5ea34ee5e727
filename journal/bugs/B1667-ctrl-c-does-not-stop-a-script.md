# B1667: Ctrl-C does not stop the script that started a run

## Found by

The model that tested the clients.

## How it showed

Ctrl-C during `keelbox run` or `keelbox exec` ended that step, and the shell script went on to its next. `ssh -t` does the same.

## Cause

The outer terminal is raw, so only the program gets SIGINT. The run then exits with 130, and does not die of the signal.

## Fix

If SIGINT has killed the program or job, and Ctrl-C was typed, `keelbox` sends SIGINT to its own process group once the output has left, and dies of it. Both are needed: bash goes on if the step that it waited for exits, even with 130.

With its input redirected, the terminal signals the group itself, and the script went on for that second reason alone. There `keelbox` only dies of the signal. It knows a terminal's SIGINT by `SI_KERNEL`, so one that a supervisor sends still gives an exit with 130.

## Test

`pytest tests/clients -k B1667`.

## Cost

The script hears of the key only once the program has died of it.

## What failed

Going by status 130 was weighed. An inner shell that exits after a Ctrl-C gives that too, so the sandbox reports the signal itself.
