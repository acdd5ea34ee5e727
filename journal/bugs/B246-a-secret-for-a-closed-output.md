# B246: a secret was issued to a closed output

## Found by

It was a lead of a model that read the fixes.

## How it showed

`keelbox tenant create acme >&-` exited 0, and nobody saw the secret. `rotate-secret` and `usage` did the same.

## Cause

Before `main`, Rust opens `/dev/null` in the place of a closed standard output. It also hides the error of a write to one that is open only for reading.

## Fix

The program looks at its standard output before that. If it cannot be written, printing fails as it does [on a full disk](B183-lost-output-exits-0.md), and `create` and `rotate-secret` do not begin.

## Test

`test_no_secret_is_issued_to_a_closed_output`, in `tests/clients/test_operator_files.py`.

## Cost

Any command that prints a result now exits 1 if its standard output is closed. `>/dev/null` works as before.

## What failed

Refusing `/dev/null` was dropped on paper, since a script may throw a secret away on purpose.
