# B253: a drain ended early beside a restart

## Found by

The models that tested failover and the operator's tools, each by itself.

## How it showed

While the spare host restarted, or just after the ledger had, `host drain` exited 0 with a copy unmoved, and said that the fleet had no other host. 0.4.0 does the same.

## Cause

It counted only the hosts that the ledger's leader had heard in the last 2 s, and believed one such count.

## Fix

A silent host of the fleet that is not known to be drained or revoked still counts for the command's `--timeout`. After that the command says that no other host is running.

## Test

`test_a_drain_waits_for_a_spare_that_is_restarting`, in `tests/clients/test_operator_commands.py`.

## Cost

A drain whose only spare is gone for good takes 30 s longer.

## What failed

Failing in that case was dropped on paper. A host must be able to retire beside a dead one.
