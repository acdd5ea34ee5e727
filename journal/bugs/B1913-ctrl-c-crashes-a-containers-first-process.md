# B1913: Ctrl-C crashed `keelbox` as a container's first process

## Found by

The model that tested the changes to runs.

## How it showed

With process id 1, `keelbox run` and `keelbox exec` died of SIGSEGV when Ctrl-C had killed the program. That can leave a core file, and the run's memory holds the secret.

## Cause

[B1667](B1667-ctrl-c-does-not-stop-a-script.md)'s fix has `keelbox` die of SIGINT. Linux drops a signal that a namespace's first process sends to itself. The library then calls `abort`, whose signal is dropped too, and which ends in a fault.

## Fix

That process exits with 130.

## Test

`pytest tests/clients -k B1913`.

## Cost

None.
