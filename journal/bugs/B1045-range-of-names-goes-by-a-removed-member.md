# B1045: a range of names went by a removed member

## Found by

The model that tested the clients.

## How it showed

In a set with equal scores that had once had a member with a lower one, `ZREMRANGEBYLEX` removed members outside its range. No release has this.

## Cause

[B820](B820-a-range-of-names-removed-other-members.md)'s fix compared names in the tree's branches, which may keep a removed key.

## Fix

The search halves the ranks, and compares only members that are there.

## Test

`pytest tests/clients -k B1045`.

## Cost

Each bound takes a descent of the tree for each halving, where it took one.

## What failed

Nothing else was tried.
