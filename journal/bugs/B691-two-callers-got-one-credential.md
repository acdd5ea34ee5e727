# B691: two callers were given one credential

## Found by

The model that tested credentials, browsers and the API.

## How it showed

Six runs of `tenant credential add` with one label began at once. Two exited with 0, and printed the same secret. The manual says that `add` fails if the label exists.

## Cause

The host made the secret up. A command that found the label in the next head took that credential for its own, whoever had ordered it.

## Fix

The command makes the secret up, and sends it with the order, as `tenant create` does. It succeeds only if the label has that secret, and otherwise says `already_exists`.

## Test

`test_only_one_of_those_that_add_a_label_at_once_gets_it`, in `tests/clients/test_credentials_faults.py`.

## Cost

The order has one more field, within level 7.

## What failed

Nothing. Going by the host's reply was not built, since a reply can be lost after its fence has landed.
