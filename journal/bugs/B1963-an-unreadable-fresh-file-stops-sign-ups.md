# B1963: an unreadable `heads.new` stops a host's sign-ups

## Found by

The model that tested [B1960](B1960-unread-heads-passed-for-none.md)'s fix. By reading, it is older than that.

## How it showed

With an honest ledger, `tenant create` on a host whose `heads.new` could not be opened timed out with "cannot save that". It was seen once on real processes, and not in a control.

## Cause

A fresh file of heads is always begun under that one name, and one that cannot be opened is never set aside.

## Fix

Such a file is removed before a fresh one is begun. A save ends only once its file has been renamed, so nothing that was confirmed rests on `heads.new`. Losing it is what a power cut does.

## Test

`pytest tests/clients -k B1963`.
