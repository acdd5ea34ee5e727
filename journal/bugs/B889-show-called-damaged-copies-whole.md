# B889: `tenant show` called damaged copies whole

## Found by

The model that tested the hosts' disks.

## How it showed

The mirrors of a refused tenant were shown as `whole`, though each had the damage.

## Cause

Only the root of each copy was opened.

## Fix

The owner has already asked every holder for the bytes that it lacks. If none that answered had them, no copy is called whole.

## Test

`test_show_calls_no_copy_whole_that_has_the_damage`, in `tests/clients/test_disks_one_fault.py`.

## Cost

A good copy that has just come back is called `damaged` until the owner next asks it.

## What failed

Nothing else was built. Reading each copy through needs an operator's power, and can take minutes.
