# B809: a host without its drive was given only copies

## Found by

The model that tested the hosts' disks.

## How it showed

With one copy, the host refused its tenants and was given others. Those were refused once the drive was mounted over them.

## Cause

The balance counted only the tenants that a host served, and a host that refused them all counted as well.

## Fix

With one copy, a host does not count as well while it owns a tenant that it does not serve. It gets no tenant that could stay where it is, and comes last for one that must leave.

## Test

`a_host_without_its_drive_is_given_no_only_copies`, in `checks/sim/tests/placement/disks.rs`.

## Cost

With one copy, a single refused tenant keeps its host from being filled until it is restored or deleted.

## What failed

Counting the unserved tenants would not do: a host that owned few would still be filled. A new tenant, or one that has nowhere else to go, can still be placed on such a host.
