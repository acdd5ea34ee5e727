# B370: An old head's cargo keeps a reinstated tenant from healing

## Found by

The model that [reviewed riding](../review-of-riding.md). No release had it.

## How it showed

In the simulator, a ledger went back to a head that had cargo, and the tenant was reinstated at a later anchor of the same generation. Each of its three copies had one bad frame, each in another place.
No read or write succeeded in 90 s, though every byte was on some disk. Nothing is lost. With one whole copy it did not show, since that holder took the tenant over.

## Cause

Every fence inherits the head's cargo, and so does a reinstatement. A boot took any cargo of its version's generation for the end of that version, and asked the holders only for the bytes before it.
Here it lay in the middle of the segment, so nothing after it was ever fetched.

## Fix

A boot uses cargo only if that has the commit of the very version that it opens. That covers a restore too.

## Test

`an_old_heads_cargo_does_not_keep_a_reinstated_tenant_from_healing`, in `checks/sim/tests/stories/rewound_ledger.rs`. It fails without the fix.
