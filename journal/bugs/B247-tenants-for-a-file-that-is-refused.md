# B247: `create-many` created its tenants, and then refused its file

## Found by

It was a lead of a model that read the fixes.

## How it showed

With a pipe, a device or a folder for `--out`, the command exited 1 after it had created every tenant. It had also put `ca.pem` beside that path. `--out ca.pem` replaced the certificate with the secrets.

## Cause

The path was first looked at when the file was written.

## Fix

The path is tried, and `ca.pem` is written, before any tenant is created. The name `ca.pem` is refused.

## Test

`test_no_tenants_are_created_for_a_file_that_cannot_be_written`, in `tests/clients/test_operator_files.py`.

## Cost

None.

## What failed

The first fix wrote `ca.pem` at the start, so a refused command had replaced it. The model that read the fix found that. It is now only tried then. By reading, an `--out` that is a link to the `ca.pem` beside it now waits for its own lock for ever.

A test of the known caveats then showed that hang. The two paths are now tried one after the other, and refused if they lead to one file.
