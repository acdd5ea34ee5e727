# B910: ordinary scripts' sandboxes filled the host

## Found by

The model that tested under stress.

## How it showed

A hundred tenants ran a script once a second, or a dozen had each once outgrown a sandbox. A quiet neighbour could then not read 20 MB.

## Cause

Each tenant could keep a sandbox of 16 MiB between scripts. Nothing bounded how many did, and no claim could end one.

## Fix

The pool holds those sandboxes, up to an eighth of the memory, and the oldest idle one gives way. Any claim for memory first ends idle sandboxes, down to two shared ones. The host pays for the small sandbox of a tenant that is kept apart and has no room.

## Test

`pytest tests/clients -k B910`. Also `a_claim_ends_as_much_spare_memory_as_it_needs`.

## Cost

If more than three tenants of a default host are kept apart, their scripts may each wait for a process to start.

## What failed

Ending a frozen sandbox for another tenant's sake was rejected. Either its tenant would be kept apart for a slow compilation, or a runaway could cost the host one sandbox after another.
