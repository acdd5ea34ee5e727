# B1640: a paused deletion outlasted its hold

## Found by

The model that tested the operator's tools.

## How it showed

`tenant delete` was paused for 14 s beside a healthy archiver, and then exited 0. Of 82 acknowledged increments, the archive had 13.

## Cause

The owner's hold on the writes lapses after 10 s. The order for the tombstone named only the generation.

## Fix

The order also names the mark that the archives have, and a host declines it if the head has another. The deletion then waits again.

## Test

`pytest tests/clients -k B1640`.

## Cost

One more kind of order, at level 8.

## Below level 8

There the order named no mark. That went with level 7.
