# B2222: after a restart of everything, hosts warn of writes that the ledger may have lost

Fixed with [B2280](B2280-false-warnings-of-lost-writes.md). No write was lost.

## Found by

The model that [timed the whole fleet](../where-the-time-goes.md).

## How it showed

All 327 nodes were killed under load and started, and 30 hosts were started twice on their disks. At least 60 lines said `a leftover is kept`, with the reason `it may hold writes that the ledger has lost`.
41 came from four hosts with no clone, on two machines that lost nearly half of their processor time. The other 19 came from cloned hosts.

Every one of 4.9 million keys was read back and right. No tenant was refused, and no copy was missing at the end. Whether the leftovers went later was not recorded.

## Cause

That of B2280, as far as a smaller fleet shows. A host that starts has all its folders to examine, and it gave this reason for a leftover that was only waiting for its turn. A clone leaves such leftovers on the disk that it shares.
The first guess, that a fence lands between the read of the head and the question to the holders, was not shown. That fix covers it too, since the reason must now last for 2 s.

## Fix

B2280's. It was checked on six hosts with 300 tenants under load, and the ledger 300 ms away. One host was killed and drained. All nodes were then killed and started twice, with a clone of another host, which was restarted alone at the end.

| | Warnings from the cloned host, in two runs | From the drained host | Tenants that lacked an acknowledged write |
|---|---|---|---|
| Before that fix | 14, 21 | 6, 0 | 0 of 300 in each |
| With it | 0, 0 | 0, 0 | 0 of 300 in each |

Three hosts with 240 tenants and the ledger 200 ms away gave no warning either way. The 327 nodes have not been run again.

## Test

B2280's.
