# B1951: the hosts relied on a point that the ledger had not heard of

## Found by

The model that tested the register of archives, by reading.

## How it showed

A write was only in a 17th archive, which the ledger had refused to register. The hosts' lag was 0.

## Cause

An archiver told the hosts of its points even if it had failed to tell the ledger. The lag and a deletion then went by a point whose loss no recovery could notice.

## Fix

It tells the hosts only if some group has taken the round's note. Otherwise they name those tenants again in the next round.

My first fix asked for the tenant's own group, which is the only one that its recovery waits for. An old fault test refuted that: an archiver that was cut off from one group then served none of that group's deletions.

## Test

`pytest tests/clients -k B1951`.

## Cost

After a note that fails, the lag falls one round later.

The groups that took a note may all be down, and no quorum can be asked for: an archiver must serve with only one group, and so must a recovery. So while any group is silent, `tenant recover` needs `--at`, unless the tenant's head shows that the point has its last write. `verify` and `forget` wait for every group, as `archive recover` does.
