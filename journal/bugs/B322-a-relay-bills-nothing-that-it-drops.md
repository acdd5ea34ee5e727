# B322: Bytes that a relay does not pass on are not billed

## Found by

The model that [tried to break the fixes](../breaking-the-fixes.md) made after 0.5.0.

## How it showed

Through a relay, a `SET` of 20 MB was billed for 0.0% of its bytes. Half a megabyte of blank lines, lines of spaces or `*0` was billed for under 2%. At the owner each was billed in full.

## Cause

Only the owner counted bytes, and a relay drops or refuses these without sending them on.

## Fix

[The conversation](../one-conversation.md) counts bytes as it reads them, and reports them to the owner.

## Test

`test_what_a_relay_drops_is_billed`, in `tests/clients/test_relays.py`.
