# B1963: an unreadable `heads.new` stops a host's sign-ups

## Found by

The model that tested [B1960](B1960-unread-heads-passed-for-none.md)'s fix. By reading, it is older than that.

## How it showed

With an honest ledger, `tenant create` on a host whose `heads.new` could not be opened timed out with "cannot save that". It was seen once on real processes, and not in a control.

## Cause

A fresh file of heads is always begun under that one name, and one that cannot be opened is never set aside.

## Fix

Such a file is set aside like an unread `heads`. One that has been read and cannot be written is removed, and made again.
The first fix removed an unread one too, as a power cut might. But after a kill it has heads that no other file has.

## Test

`pytest tests/clients -k B1963`.
