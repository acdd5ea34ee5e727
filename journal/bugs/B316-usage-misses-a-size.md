# B316: `usage` gave no size for a healthy tenant

## How it showed

`usage_adds_up_over_relays_moves_and_crashes` failed in CI, and then in 3 of 84 runs on a busy machine. A tenant that had just taken writes had `null` for its `stored_bytes`.

## Cause

About 170 ms after a move, the new owner drops the former holder with a fence, and boots the tenant again. A host that was asked in that moment knew no size.
The first guess, that the other tenant was being moved for balance, was wrong.

## Fix

`usage` asks a host again while any of its tenants is booting, for up to 1.3 s. A tenant that is between two hosts, or that boots for longer, still has no size.

## Test

The same test, unchanged.
