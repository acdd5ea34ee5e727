# B82: renamed keys keep their space

## Found by

The models that listed the known bugs, from the journal, the documents or an earlier check.

## How it showed

Keys that are renamed while the sweeper runs keep their space for good. Set 70,000 with `PX 6000` in one transaction, rename them from the top down
for 2.5 s, and read `usage` 70 s later. After two million keys expire, `RANDOMKEY` takes 10 s.

## Cause

Not traced.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_keys_that_are_renamed_under_the_sweeper_give_their_space_back` in `tests/clients/bugs/test_small_promises.py`

## Cost

None yet.

## What failed

No fix has been tried.
