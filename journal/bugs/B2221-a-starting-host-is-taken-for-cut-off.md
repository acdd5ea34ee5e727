# B2221: a starting host is taken for cut off from the ledger

**Fixed.** It cost time, and no write.

## Found by

The model that [timed the whole fleet](../where-the-time-goes.md).

## How it showed

300 hosts and their ledger started at once, on a path that lost 0.1% of its packets. In two of three such starts, one host on a quiet machine served no tenant. About 1.3 s after its start, its two neighbours
took over all 133, with the cause `CutOffFromLedger`. In the start that was looked into, they handed them back 10 s later. Two starts with no loss did not show it, of which one was 0.8.0's.

## Cause

The first packet of the link to the leader was lost. TCP sends that again only after a second, which is as long as the neighbours wait.

Three real hosts were started together while a packet filter dropped one SYN to the leader. If that was the first or the third, a host was taken for cut off in 6 of 6 starts. With none dropped, none was in 4.

The same code tried a name's addresses one after the other. So a host never reached a replica whose first address was silent, since that used up the 5 s of each dial.

## Fix

An attempt to connect that has had no answer for 200 ms gets company: the name's next address, or else the same one again. The first to connect is used. No host was then taken for cut off in 6 such starts.

## Test

Those in `crates/machine/src/dial.rs`.
