# B58: a connection kept its input buffer, uncharged

## Found by

The model that tested neighbours.

## How it showed

Idle connections held 56 MiB each, and a host passed its cap.

## Cause

The function that served a connection held the buffer while it ran the relay or the volumes.

## Fix

A relay takes the buffer over and frees it. For volumes, what is unread is copied and charged.

## Test

`tests/clients/test_relays_costs.py`.

## Cost

None.

## What failed

Nothing.
