# B3026: A stopped job gave 75, and its work went on

## Found by

A model, testing programs and volumes.

## How it showed

SIGTERM to `keelbox exec -- sh -c 'work; more'` killed the shell alone. After 10 s the status was 75, and the work went on writing.

## Cause

The wait for the output counted as stuck once the first process had ended, and nothing ended the rest.

## Fix

If the first process dies of that signal, the rest are killed at once, and the status is the signal's. If it handles the signal and exits, those that hold its output are killed after 5 to 10 s, with status 137. A job whose SIGTERM is given up for a silent fleet is killed too.

## Test

`pytest tests/clients -k B3026`.

## Cost

Those processes run no clean-up.
