# B850: messages for nobody filled a host that had just started

## Found by

The model that tested hosts under stress.

## How it showed

70 tenants published in a host's first 15 s, and it passed its cap.

## Cause

Each new hub kept 8 MiB for subscribers that might follow from an earlier owner, and nothing bounded the sum.

## Fix

All hubs draw on one budget, a quarter of the memory for clients. Half of it is only for hubs that keep up to 64 KiB, so busy tenants cannot take it all. A hub gives up what it keeps if a message does not fit, or if a publisher needs the room. A subscriber that follows after that is closed, which tells it of the gap. Before, it silently missed all but the last 8 MiB.

## Test

`pytest tests/clients -k B850`.

## Cost

Such a subscriber is closed even if none of the messages was for it.
