# B1476: a recovery keeps choosing a full host

## Found by

The model that tested the operator's tools.

## How it showed

The first host's disk was full, and another had room. Four of four runs of `archive recover` failed on the full one.

## Cause

`bulk::deal` gives the first missing tenant to the first host in every run, and `is_usable` ignores disks.

## Fix

None yet. The choice should pass over full hosts, as that of `tenant create` does since B1289. Until then, drain the full host and run the recovery again.

## Test

`pytest tests/clients -k B1476`, which is expected to fail.
