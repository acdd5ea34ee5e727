# B4: a host that woke ran a write that its client had given up

## Found by

The model that tested Redis clients.

## How it showed

A `SET` that had lain in a paused host's socket for 20 s overwrote its client's later, acknowledged write.

## Cause

A request was dated from when it was read.

## Fix

Each host keeps a pulse (`resp/src/flight/pulse.rs`). Input that may have come during a gap in it is dated from the gap's start, and a write that is
then 4 s old is refused, by an owner or a relay. Reads follow the tenant, for which a woken owner first asks the ledger.

## Test

`tests/clients/bugs/test_lost_owners.py`.

## Cost

For 0.3 s after a pause of 4 s or more, fresh writes on older connections get `TRYAGAIN` too. This rests on the host's clock: a machine that is frozen
with its clock notices nothing.

## What failed

A read first ran in the woken owner's old generation, and got `FENCED`. A refused write first got `UNKNOWN` when its connection became a relay. The
test found both. The model that tested clients then showed that a pause was excused as the client's own stall if its socket was full. A write is now
refused whenever it came before the end of a long pause, and a relay that wakes drops a tunnel that has writes.

That is not enough for a relay. CI then failed `test_a_host_that_wakes_runs_no_write_that_waited_behind_unread_replies[False]`, in
`tests/clients/bugs/test_slow_relays.py`, and it failed 3 times in 36 when nine ran at once. A key that was absent after 6 s of the relay's pause, and
was then written at another host, had the pipeline's older value in the end. The cause has not been traced. One guess is that the write had already
reached the owner, which was never paused and takes the wait for its client's own. That case is marked as open.
