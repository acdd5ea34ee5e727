# B3050: stalled subscribers stopped a tenant's messages for a minute

## Found by

A model, testing against public reports.

## How it showed

With 1,000 subscribers that had stopped reading, or 250 and messages of 1 MiB, `PUBLISH` got `TRYAGAIN` for a minute.

## Cause

A subscriber was closed only for what was in its mailbox. What was on its way to it filled the share first, so nothing more could be published, and no mailbox grew.

## Fix

A subscriber that has over 32 KiB on its way, and has taken nothing for a second, is dropped once its tenant has under 4 MiB left. One rule, `Stall::is_in_the_way`, serves a client's connection and the owner's end of a tunnel.

## Test

`pytest tests/clients -k B3050`, direct and relayed.

## Cost

Such a subscriber may be closed amid a message. One that has written in the same flight keeps its minute, since a close could make it write again.
