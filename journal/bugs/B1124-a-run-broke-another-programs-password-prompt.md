# B1124: a run broke another program's prompt for a password

## Found by

The model that tested the fixes.

## How it showed

In `keelbox run ... | gpg -c`, the password was shown and the terminal was left raw. If the prompt came first, it hung. No release had this bug.

## Cause

Since B1120's fix, a run with redirected output made the terminal raw at its start and restored it at its end, whoever else used it.

## Fix

Such a run takes the terminal only while its program waits in a read of its own terminal, or has changed that one's modes. It looks every 20 ms, and before it passes on any output. At other times, other programs get typed keys first.

## Test

`pytest tests/clients -k B1124`. The two cases of a prompt fail without the fix.

## Cost

A line that is typed ahead, or for a program that only polls, is shown twice. The latter gets it 0.2 s late, or 5 s if the echo is off. The terminal's modes follow the program's without waiting for the gate. Two programs that read the keyboard at once still compete for it, and keys that the run wins are echoed as its program wishes.

## What failed

Giving a program in a pipeline no terminal was weighed. That would show its own password again.
