# B123: overlapping runs of `create --attempts` lost the secret

## Found by

The model that tested the operator's tools.

## How it showed

8 of 20 later repeats said that the file's own tenant might be somebody else's.

## Cause

Each run read the file once, and wrote its own list over it.

## Fix

A secret is added with `files::update`, and the file is read again whenever the tenant is found to exist.

## Test

`test_overlapping_runs_with_one_file_of_attempts_print_one_secret`.

## Cost

None.

## What failed

Nothing.
