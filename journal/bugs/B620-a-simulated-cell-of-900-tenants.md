# B620: a simulated cell of 900 tenants lost touch with a healthy ledger

**Open.** Clients got errors, so tenants were unavailable. The run did not check the data.

## Found by

A [simulated kill](../tails-in-failures.md#the-other-tenants-in-a-failover) with three hosts of 300 tenants each, before heads were read again in small pages.
One host's tenants had their answers within 11 ms, which is less than a trip to the ledger, for all 21 s and even before the kill. Another host was killed, and its tenants then waited up to 4.4 s in each of 19 seconds.
The commonest errors were `TRYAGAIN the ledger is out of reach`, and `NOAUTH` after a login that had failed.

## Cause

It is not known. The run puts the ledger 28 ms away only after the fleet has started, and a simulated link has a window of 32 KiB. So a page of 900 heads holds the link for about half a second, and the answers to probes wait behind it.
A link that is dialled again also starts another reading. That may be a loop, but it has not been traced.

The same seed was well with 100 and 180 tenants a host, and with 300 once the pages were small. That last run may only have taken another course.
A host's first reading still has full pages, as do all those of a host with over 8,000 copies. So a slow link to the ledger may still show it.

## Test

None. To see it, make `page_heads` always return a full page, apply [the patch](../failover-tail-trials.patch), and run
`X_KILL=1 ROLL=3,300,600 cargo test -p keelbox-sim --test roll clients_that -- --nocapture`. A later commit may change the seed's course.
