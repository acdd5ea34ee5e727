# What makes a round whole

## The problem

An archive was current with nothing of a tenant whose host was down (B3013). An archiver asks each host what has changed, which is cheap, but a silent host names nobody.

## What was chosen

A regular round takes a census. It lists the ledger's heads before it asks the hosts, until a census finds every tenant served. After that the hosts' word will do, while the same processes all answer and keep nothing unserved. A round that finds otherwise is not whole, and the next one lists again.

The listing comes first because a tenant that is made in between would otherwise count as lacking. In a fleet with steady sign-ups, `--once` might then never make a whole round.

A shard then keeps, for each tenant that it lacks, the time up to which it has that one. The earliest is what it claims.

My first version made no round whole while a group could not be listed. An old fault test refuted that, in which only the archiver is cut off from a group. The hosts' word now does for that group, if all answer and each serves one of its tenants.

## What was rejected

None of these was built or timed.

| Option | Why not |
|---|---|
| List in every round | Each archiver would read every head of the fleet each minute, where a round now costs nothing for an idle tenant |
| Call no round whole while a host is silent | A dead host whose tenants have all failed over would keep the archive behind until it was revoked |
| Have the ledger give a digest of its living tenants | It is exact and cheap, but needs a new message, so it would not help before `upgrade finish` |
| Go by the time of each tenant's newest point | A tenant that was idle for a week and has just changed would put the archive a week behind |

## What is left

An archiver may not read the ledger's book of hosts. A host that is not in its file can join, take a tenant and die between two rounds, and a new leader then does not list it. The heads are listed once an hour for that case.
