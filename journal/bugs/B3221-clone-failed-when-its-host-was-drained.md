# B3221: a clone or a recovery failed if the host that it had chosen was drained

## Found by

A model, testing the archive.

## How it showed

It exited with "it was drained during the copy", though the operator had named no host.

## Cause

Every refusal by the host ended the command.

## Fix

If the command chose the host itself, and that is now drained or revoked, it tries another.

## Test

`pytest tests/clients -k B3221`.
