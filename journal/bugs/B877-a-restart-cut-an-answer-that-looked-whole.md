# B877: a restart cut an answer that looked whole

## Found by

The model that tested programs.

## How it showed

A server with no handler for SIGTERM was restarted amid an answer. Its client got half the rows, and an orderly close.

## Cause

The gate listed the connections only after the old command had ended, so the kernel's closes passed for the command's.

## Fix

While the command is being stopped, the gate lists its connections again and again, and the sandbox confirms after each list that it had not begun to exit. A close waits for such a sign of life. If the command's status is 143, all that was open in the last confirmed list is reset.

## Test

`pytest tests/clients -k B877`, which fails without the fix.

## Cost

A connection that the command closed in its last few milliseconds before such a death was reset too, after all its bytes: see B1125. The lists take processor time for as long as the command is stopping.

## What failed

Asking beforehand whether the command handles SIGTERM was weighed. Some runtimes handle it only to raise it again.
