# B3025: A job exited 0 though an unread greeting had cost its bytes

## Found by

A model, testing programs and volumes.

## How it showed

A job sent 500 kB to a server whose greeting it had not read, and closed. About a quarter arrived.

## Cause

Such a close is a reset, which drops what is unsent. That was no marked error either.

## Fix

A connection now fails the job unless its end is one of [the few that prove delivery](../ends-that-prove-delivery.md).

## Test

`pytest tests/clients -k B3025`.

## Cost

A sender that never reads gets 125 even if all has arrived, as a one-way TLS 1.3 client does that leaves its session tickets unread.
