# B852: planned changes lost the messages of a program under `run --records`

## Found by

The model that checked a record of clients' requests.

## How it showed

Each move, new quota or new credential cost the program a few acknowledged messages, and its connection stayed open.

## Cause

A run's lanes end before their generation does. The subscription ended there, and only a new owner replayed anything.

## Fix

A lane's runner waits for the generation's last messages, and leaves its subscriber in a locker for the run's next lane. [The design](../subscribers-and-gaps.md) has the rest.

## Test

`pytest tests/clients -k B852`.

## Cost

A lane that subscribes can end up to 2 s later. A planned change waits up to 2 s for a subscriber that is on its way back.

## What failed

Nothing else was tried.
