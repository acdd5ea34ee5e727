# B1482: a script in constant use was forgotten

## Found by

The model that tested the clients.

## How it showed

Another client sent 500 different texts with `EVAL`. Then ioredis's own script got `NOSCRIPT` in every transaction, though it had been run all the while. Valkey forgets the least recently used.

## Cause

The stored scripts gave way in the order in which they had first been stored.

## Fix

An owner remembers which 500 were last used, and a new script passes over their slots.

## Test

`pytest tests/clients -k B1482`.

## Cost

Up to 10 kB for each tenant, which its share does not count, and a search of that list for each use. It was not timed.

## What failed

Storing the order was rejected, since `EVALSHA` would then be a write. So a new owner knows no use, and can forget a script whose slot comes up before it is next run.

## A stated limit

The table of limits in `docs/records.md` says so, and `test_a_move_forgets_which_of_500_scripts_were_run` asserts it. Handing the order over would cover a planned move and no crash. Valkey keeps no script through a restart.
