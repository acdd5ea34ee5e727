# B62: idle copies are not charged

## Found by

The models that listed the known bugs, from the journal, the documents or an earlier check.

## How it showed

It was found by reasoning, and one try with 3,072 tenants had stayed under the cap. With the cache, the unfolded commits and the pool filled too, a
host with `--memory 640MiB` and 3,072 tenants reached 647 MiB. Its idle copies took about 120.

## Cause

Copies were limited by their number, and what they take was in no part of the memory.

## Fix

Once a second the host sets 64 KiB aside for each copy past the first 128. The cache gives up to three quarters, then the memory for unfolded commits does, and last the tenants' pool.

## Test

`test_a_host_with_all_the_tenants_that_it_takes_stays_within_its_cap` in `tests/clients/test_memory_idle_copies.py`.

## Cost

With 1,000 copies the default cache of 256 MiB has about 200. With 3,200 it has 64, and with the most that a host takes, checkpoints come about four times as often under load. The speed was not measured.

## What failed

The first try at showing it reached 626 MiB, with four greedy tenants. It took 40 more modest ones to fill the pool.

Charging copies to the pool was ruled out: at the limit they would take all of it.
