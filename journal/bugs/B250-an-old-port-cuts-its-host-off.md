# B250: a refused tenant cut off a host that had changed its address

## Found by

The model that tested failover and clones.

## How it showed

A host came back at another address, and one of its tenants could not be booted. For as long as that lasted, the host said `cut off from the other hosts`, failed `/health`, and gave relayed clients `FENCED`. 0.4.0 does the same.

With a clone that no host could reach, a partition between two other hosts also made them trade a tenant five times a second. The clone's port passed for a second observer.

## Cause

The tenant's fence named the old port, so every holder watched it. A missed port was then matched to a host by name alone, even by that host itself.

## Fix

A missed port does not count against a host that runs at another. That holds for the host's own verdict, for `not hearing`, and for the witnesses of a takeover.

## Test

`test_a_refused_tenant_does_not_cut_off_a_host_that_has_changed_its_address`, in `tests/clients/test_operator_status.py`, and
`only_a_port_that_its_host_has_not_left_makes_that_host_missed`, in `crates/placement/src/view/liveness.rs`.

## Cost

`not hearing HOST` is not shown while a clone of that host is heard.

## What failed

Leaving such ports out of the heartbeats was dropped on paper. An owner that is cut off beside a running clone would then have had no witness.
