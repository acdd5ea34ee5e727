# B62: idle copies are not charged

## Found by

The models that listed the known bugs, from the journal, the documents or an earlier check.

## How it showed

It was found by reasoning, and one try with 3,072 tenants had stayed under the cap. With the cache, the unfolded commits and the pool filled too, a
host with `--memory 640MiB` and 3,072 tenants reached 647 MiB. Its idle copies took about 120.

## Cause

Copies are limited by their number, and what they take is in no part of the memory.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_a_host_with_all_the_tenants_that_it_takes_stays_within_its_cap` in `tests/clients/bugs/test_idle_copies.py`

## Cost

None yet.

## What failed

The first try at showing it reached 626 MiB, with four greedy tenants. It took 40 more modest ones to fill the pool. No fix has been built. At the
limit the copies take about as much as the default cache, so the cache could yield to them, but a host with a small `--cache` needs another part to
yield too.
