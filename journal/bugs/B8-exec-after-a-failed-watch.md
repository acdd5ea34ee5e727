# B8: `EXEC` ran after a `WATCH` that was too large

## Found by

The models that tested Redis clients and that checked a record of clients' requests.

## How it showed

The transaction overwrote another client's write.

## Cause

The parser refused a request of too many words before it had read its name. A relay did not count a `WATCH` that it knew would fail.

## Fix

The parser waits for the name. A refused request is replaced by a short stand-in (`resp/src/refusal.rs`), and a relay follows the owner's replies, so
a failed `WATCH` is said again to each owner.

## Test

`tests/clients/test_relays_lost_owners.py`.

## Cost

None.

## What failed

The relay's parser first dropped a stand-in's arguments, so one that crossed a move lost its meaning. That was found by reading.
