# B3100: a paused reload left two processes on one host's ports

## Found by

A model, testing the archive. No release had it.

## How it showed

The old process was paused after its successor had the ports. The successor went on alone, and was then reloaded itself. The old one woke, killed the successor, and took the ports back beside the third process, for good. Logins got `FENCED`, and under load one tenant could not be read for 60 s. It showed in 3 runs of 3, and nothing was lost.

## Cause

Each side took the other for gone. The old process ends only the successor that it has started, and trusts that this leaves it alone.

## Fix

A successor obeys no SIGUSR2 until its predecessor has retired or ended. So only one process can ever have a successor at work. The signal is kept.

## Test

`pytest tests/clients -k B3100`.

## What was ruled out

The successor could kill a silent predecessor. But systemd takes only the main process's word on who follows it, and would restart the whole unit.

## Cost

If the answer that the old process has retired is lost, the next reload waits until that process ends.
