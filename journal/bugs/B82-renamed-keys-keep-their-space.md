# B82: renamed keys keep their space

## Found by

The models that listed the known bugs, from the journal, the documents or an earlier check.

## How it showed

Keys that are renamed while the sweeper runs keep their space for good. Set 70,000 with `PX 6000` in one transaction, rename them from the top down
for 2.5 s, and read `usage` 70 s later. After two million keys expire, `RANDOMKEY` takes 10 s.

## Cause

The sweeper stores the starts of lifetimes in key order, and keeps a bookmark. A renamed key keeps its ticket, and could land behind the bookmark. The note that it left for the
sweeper was merged into the sweep under way, and so was lost with it.

`RANDOMKEY` deleted expired keys, and undid that, until it met one that was alive.

## Fix

Such a note waits until the starts in hand are done. `RANDOMKEY` deletes nothing: if its sample has all expired, it counts the keys, and passes over the rest only if some are alive.

## Test

`test_keys_that_are_renamed_under_the_sweeper_give_their_space_back` in `tests/clients/test_operator_promises.py`.

## Cost

With two million keys just expired, `RANDOMKEY` took 0.5 s if none was alive, and 1.9 s if only the last was, in a debug build.

## What failed

Nothing.
