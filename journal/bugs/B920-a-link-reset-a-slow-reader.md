# B920: a link reset a slow reader

## Found by

The model that tested programs.

## How it showed

A program sent 5 MB over a link and ended. Its peer read 80 kB a second, and got a reset after 10 s.

## Cause

The peer's run slept in a socket whose buffer had grown to megabytes, and so gave no credit.

## Fix

A link's sockets hold at most 32 KiB that is unsent.

## Test

`pytest tests/clients -k B920`, which fails without the fix.

## Cost

More wake-ups for a large transfer. Not measured.
