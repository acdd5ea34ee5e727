# B3290: the wait for hosts misses one that joined after the copy

**Open.** The tenant is refused once that host is heard, and both sides' writes are kept for the operator.

## Found by

A model, testing the fix of [B3029](B3029-an-old-owner-outran-the-forcing.md). Release 0.9.0 does the same.

## How it showed

The ledger and host-0 went back to copies from before host-1 had joined. Host-1 ran, had a newer write, and reached the group 2 s after its start. Host-0 had served the old value by then, and acknowledged a write on it.

## Cause

[The wait](../the-wait-for-hosts.md) ends once every host that the group knows has been judged, and it knows only those of its old disks. None of those remembered the newcomer.

## A way out

To the group, this is a plain power cut after which every host is back. So only a wait that never ends early can hear the newcomer: dropping the early end from `Gathering::is_over` does that.
Every power cut would then cost 3 s, and so would a survivor's restart in a group of three with one member excused, which now serves within a second. That was not built or measured.

## Test

`pytest tests/clients -k B3290`, which is expected to fail.
