# B1911: The secret was the program's input

## Found by

The model that tested the changes to runs.

## How it showed

`keelbox run --secret-file /dev/stdin -- cat <secret` printed the secret, though the file lay on a tmpfs of its own.

## Cause

Opening `/dev/stdin` opens the file anew. The input itself stayed at its start, and was passed on to the program.

## Fix

A run whose secret's file is also its standard input does not start.

## Test

`pytest tests/clients -k B1911`.

## Cost

None. A pipe was refused already.
