# B1504: a replacement beside a silent ledger shut nobody out

## Found by

The model that tested the operator's tools.

## How it showed

Two operators had copies of `spares/`, and one had replaced a replica. The other replaced it again while the replicas were paused. Both machines ran, as twins.

## Cause

No answer counted as serial 0, so the second operator used its copy of the same spare.

## Fix

The command fails unless a majority of each of the machine's groups answers, and has caught up. `--offline` is for a group that has lost most of its machines.

## Test

`pytest tests/clients -k B1504`.

## Cost

A script that replaces replicas while most of a group is down needs the flag.

## What failed

Taking the last spare in silence would win against two unknown replacements, but would leave no spare for the next. Letting the later of two appointments win needs an order, and the roster is a set.

The first fix believed any one member. One with an empty disk knew serial 0.
