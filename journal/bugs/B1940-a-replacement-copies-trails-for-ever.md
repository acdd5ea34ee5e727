# B1940: a replacement with little room copies trails for ever

## Found by

The model that tested copied trails, by reading, and then on real processes.

## How it showed

Anchors were locked for 20 s, and eight tenants wrote without a pause, which made a trail of 3.8 MB. An emptied replica had room for 1.25 trails besides its other files.
After 103 s, which is five times the lock, `can-stop` still objected to stopping any other replica, and the copying went on. With room for 1.6 trails it ended within 8 s.

## Cause

Copying ended only at the end of each peer's trail, and that end moves. A replica with no room for the next part waits until a copy expires, and by then the peer has written another part.
So it stayed behind for good, and copied parts whose anchors it had witnessed itself. A link that is slower than the peers' writes would do the same.

## Fix

The debt also ends once the volume that was open when the copying began has expired. Every anchor that the lost disk can have held has then been locked for its whole time.

Stopping at the part that a peer had open when first asked would save some needless copies. But it takes a new field, and the peers are copied in turn, so its bound is a lock's time for each peer.

## Test

`cargo test -p keelbox-ledger no_room_for_copies`. It also asserts that `can-stop` objects while those anchors are locked.

## Cost

None. A restart begins the wait again, since the volume's number is not stored.
