# B87: a tenant whose writes all stalled paged nobody

## Found by

The model that reviewed the recent changes.

## How it showed

With the only host's syncs hanging, no write was acknowledged for 75 s, and a real Prometheus with the example rules sent no page.

## Cause

A stall ends its generation after 5 s, which put `oldest_pending_write_seconds` back to 0, and Prometheus starts `for: 30s` again at any sample under the limit.
The project's test divided `for` by 30, and not the stall. The example also left scrapes and evaluations at their default of a minute.

## Fix

The tenant, and not its generation, remembers since when its writes have waited. That ends with an anchor, or when no write has come for 10 s. The example sets both
intervals to 5 s.

## Test

`test_a_tenant_whose_writes_all_stall_pages_at_the_rules_own_times`, with no time scaled.

## Cost

After a lone write is given up, the gauge stays up for 10 s more.

## What failed

A rule over a window of samples was considered, and dropped: scrapes every 5 s could always fall just after a new generation has begun.
