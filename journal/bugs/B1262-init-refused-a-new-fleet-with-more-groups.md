# B1262: `init` refused the new fleet that the manual advised for more ledger groups

## Found by

It was on the list of known bugs, with no script.

## How it showed

The manual said to recover the tenants into a new fleet. That needs the old `authority.toml`, and with it `init` said that the groups cannot change.

## Cause

`authority.toml` holds the fleet's plan beside its keys, and `init` took every folder that had it for the same fleet's.

## Fix

`init --new-ledger` keeps the keys and drops the plan. It is refused in a folder that has a fleet's bundles.

## Test

`pytest tests/clients -k B1262`.

## Cost

One more flag.

## What failed

Allowing it in any empty folder lost by reasoning: an operator who has lost the folder of a living fleet starts there too, and a slip in the fleet file would then give bundles that look for tenants in the wrong groups.
