# B309: An order behind a stuck write stopped all reads

## How it showed

Both mirrors hung, a client wrote, and the operator set a quota. Reads of other keys got `TRYAGAIN` for 5 s.

## Cause

The order began a drain, which stops reads and waits for every write. Giving up on the mirrors reached only a generation that was not draining.

## Fix

An order first waits, with the tenant served, for the writes that came before it. That also covers mirrors whose disks hang while they are heard, which giving up does not. Giving up now reaches a
drain too, for a write that sticks in the moment between.

That left a stall if only the disks hung in that moment. So the order now also holds later writes back, and drains only once every commit is on its holders. Writes pause a little earlier for it.
A checkpoint that is sealed during the drain itself can still meet a hang.

## Test

`an_order_behind_a_stuck_write_stops_no_read_of_another_key`, in `checks/sim/tests/placement/failover.rs`.

## Cost

Writes pause a little earlier before an order. That was not timed.
