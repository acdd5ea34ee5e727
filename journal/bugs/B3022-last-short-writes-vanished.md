# B3022: The last short writes to `--records` vanished, with status 0

## Found by

A model, testing programs and volumes.

## How it showed

A program sent five `INCR`s and closed without reading. Three ran.

## Cause

The port took a burst under 16 KiB to have left at once. But Nagle's algorithm keeps a short write back until the one before is acknowledged, and a close with a reply unread drops it.

## Fix

After a reset, the status is 125 unless the last input had been acknowledged: by a reply, or by Linux in 250 ms of silence. The size no longer counts.

## Test

`pytest tests/clients -k B3022`.

## Cost

Such a program gets 125 even when every write has run, as with `TCP_NODELAY`. The port cannot see that option.
