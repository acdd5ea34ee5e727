# B3055: a restart of every host made thousands of takeovers

## Found by

A model, running the main job [at full size](../full-size.md).

## How it showed

Every host was killed and started, a tenth of them twice. There were 2,267 takeovers among 40,000 tenants, and up to 34 warnings of "writes that the ledger has lost".

## Cause

The takeovers have two causes, and neither is the restart itself. The first run's logs are gone, so this is from later runs.

| Run | Takeovers |
|---|---|
| Six hosts on one machine, under load | None |
| The same with two clones, killed after 12 s | None until then. Then 8, which were the tenants that a clone had won |
| The same with no clone, and a tenth of a core for one host | That host's 133, as silent |
| 36 hosts on nine machines, with four clones | 135 as the clones were killed. And about 160 before, as silent, in a run in which one machine had 48% of its time stolen |

A clone wins some of its host's tenants, and they must be taken over when it is killed. Thirty clones competed for 3,990. And a host that neither its mirror nor the ledger hears for 400 ms is taken for hung, which is the rule.

The warning showed in none of these runs.

## Fix

None. New processes could begin with a longer time-out, since they have yet to learn how late their neighbours can be. That would slow the failover from a host that really hangs in its first half minute.

## Test

`a_fleet_that_returns_from_a_power_cut_copies_nothing_and_fences_each_tenant_once` covers the plain restart.
