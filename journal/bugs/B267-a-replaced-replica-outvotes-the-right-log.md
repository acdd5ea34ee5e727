# B267: A replaced replica helped to outvote the only log with committed entries

## Found by

The simulator, with seed 141007351, one of 75,000 fresh ones. The fix of [B33](B33-two-histories.md) had caused it, so no release has it.

## How it showed

A replica ran beside its replacement, the leader restarted, and then the power was cut. The third replica, which had committed entries together with the replacement, set its files aside.
The ledger had lost published anchors. The hosts noticed and refused those tenants, so nothing stale was served.

## Cause

A leader's open stream went on sending to a start that it no longer named, until the next acknowledgement or heartbeat. So the leader and the replaced process held entries above the replacement's floor, and the replacement
rightly voted for a log without them. At their next start, two of three disks held those entries in their own term. That passes for committed, and it outvoted the third.

The model of replicas could not show it, since there an entry arrives only while both ends name each other.

## Fix

A leader sends an entry only while it names the start at the stream's other end: `crates/ledger/src/replica/network.rs`. So all that a replaced start can hold was in the leader's log when the replacement took its floor.

## Test

`a_replaced_process_gets_no_entry_that_could_outvote_its_replacements`, in `crates/ledger/tests/ledger/twins.rs`. It failed 10 times of 10 without the fix, and passed 200 of 200 with it. The seed passes too.

## Cost

One more lock for each message to a follower. Not timed.

## What failed

Letting a log that knows of its commits beat one that only infers them would undo B33's fix, whose case has the very same disks.

Five forms of the test passed without the fix. In each, a heartbeat had reached the replacement and ended the old stream. The leader's own calls had to be slow.

The script that played the seeds kept only the last lines, so the range had to be played again to learn the seed.
