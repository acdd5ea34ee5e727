# B84: the first group stopped other groups

## Found by

The model that tested the ledger.

## How it showed

With group 0 down, restarted hosts take no writes for a healthy group's tenant.

## Cause

An owner learnt its mirrors' addresses only from the first group, since a fence names only the owner's. The check for being cut off from other hosts asked only that group too.

## Fix

While the first group does not answer, a host asks the groups that it attends. Every holder of a tenant attends that tenant's group.

## Test

`test_restarted_hosts_serve_a_healthy_groups_tenant_while_the_first_group_is_down` in `tests/clients/test_ledger_outages.py`, which also kills the owner.

## Cost

While the first group is down, a host that doubts an address asks each of its groups once a second.

## What failed

Using another group's list for cells too was dropped on paper. It has only some hosts, and no drains, so tenants would be copied for nothing. New tenants and new mirrors still wait for the first group.
