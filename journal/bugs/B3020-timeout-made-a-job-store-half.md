# B3020: `timeout` made a job replace a good file with half its input

## Found by

A model, testing programs and volumes.

## How it showed

`timeout` ended `producer | keelbox exec -- sh -c 'consumer; echo done'`. The producer and the shell died, and the consumer stored what it had.

## Cause

SIGTERM goes to the job's first process alone. `keelbox exec` lived on, and took the producer's death for the input's end.

## Fix

[An input that a signal may have cut](../a-cut-input.md) never ends. And if the first process dies of a signal that only it has had, the rest of the job is killed.

## Test

`pytest tests/clients -k B3020`.

## Cost

Those processes run no clean-up, and a daemon that the job had started dies with them.
