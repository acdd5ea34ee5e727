# B1288: `can-stop` ignored the broken links of a few hosts

## Found by

The model that tested the operator's tools.

## How it showed

One host could not reach one replica. `can-stop` allowed another replica to stop, and that host's tenants halted. It also let an owner stop whose mirrors could not reach their leader.

## Cause

A replica counted as out of reach only if most hosts missed it.

## Fix

From level 8 on, the command asks the replicas what each host misses, and objects if one would lose its majority. An heir that is cut off from its group does not count.

## Test

`pytest tests/clients -k B1288`.

## Cost

One more question to each replica.
