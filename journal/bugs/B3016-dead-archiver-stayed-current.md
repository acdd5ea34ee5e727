# B3016: a dead archiver stayed current after its interval was shortened

## Found by

A model, testing the archive.

## How it showed

An archive that a daily timer had run got an archiver with `--every 1s`, which died. It stayed `current`, by the code for three days.

## Cause

The time at which a shard is overdue only rose, so that one run should not make a slower archiver look overdue (B894).

## Fix

A running archiver sends `RegularRound`, which replaces that time. It needs level 10, since every replica must apply a note alike. Of two groups' records, the later reading's counts.

## Test

`pytest tests/clients -k B3016`.

## Cost

A timer whose interval is shortened still has the old one's three intervals once. Nothing tells its first run from a single run by hand.
