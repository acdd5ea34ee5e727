# B807: a drain wrote zeros over an only copy's unreadable block

## Found by

The model that tested the hosts' disks.

## How it showed

A block gave `EIO` for a while, and the operator drained the host. The block was replaced by zeros, and the tenant was refused for good.

## Cause

A bad block may be replaced so as to append to it, if another host has a copy. Any holder that a fence named counted as one, even an empty target.

## Fix

An owner allows it only while the tenant has mirrors and another holder is whole. A mirror allows it only while an owner is attached to it.

## Test

`test_a_drain_leaves_an_only_copys_unreadable_block_alone`, in `tests/clients/test_only_copies.py`.

## Cost

With no whole mirror, an append to a bad block fails, and the tenant boots again.

## What failed

Nothing else was tried.
