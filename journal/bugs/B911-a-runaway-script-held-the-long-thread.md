# B911: a runaway script ran for 14 s, and failed a neighbour's writes

## Found by

The model that tested under stress.

## How it showed

A script looped over `ZRANGE ... WITHSCORES`. Its client got `TRYAGAIN` after 4 s, and so did a neighbour's large `SADD`.

## Cause

A script's commands were bounded only by counted work, and a reply's rows count for far less than they take. Long work also went on after its request had been answered.

## Fix

In long work, a script's commands count for at least the time that they take. And a transaction on another thread stops at its next step once nobody waits for it, whatever it runs.

## Test

`pytest tests/clients -k B911`. Also `long_work_stops_once_nobody_waits_for_it`.

## Cost

A script whose commands take over 2 s gets `ERR`, where some used to finish. The neighbour still waits for one such run: about 2 s in the case that showed this.

## What failed

Counting commands toward the limit of 1 s was rejected, since it would refuse more scripts that work. Timing every transaction was rejected, since the simulator needs counted work.
