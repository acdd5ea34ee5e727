# B1664: a run's subscriber missed messages after an upgrade

## Found by

The model that tested the clients.

## How it showed

A program subscribed through `--records` before `upgrade finish`. Afterwards it fell behind while its tenant moved twice. It missed the messages in between, and stayed open.

## Cause

A run learns the fleet's level at its login, so it had asked for no bookmark ([B854](B854-two-moves-lose-messages.md)). The third owner took a subscriber without one to come from the second.

## Fix

A run that takes bookmarks now, and brings none, has its subscriber closed.

## Test

`pytest tests/clients -k B1664`.

## Cost

Such a subscriber is closed once, at its first move after the finish, even if it has missed nothing.

## What failed

Closing every subscriber that brings no bookmark was weighed. Each move would then have closed those under runs of 0.7.0, so these kept their release's bug. It has gone with level 7: hosts refuse such a run, and every other asks for bookmarks. The test now pauses a subscriber through two moves, with no upgrade.
