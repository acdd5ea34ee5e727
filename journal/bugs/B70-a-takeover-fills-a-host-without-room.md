# B70: a takeover filled a host without room

## Found by

The model that tested disks.

## How it showed

A takeover filled a host that had no room, and stopped its tenants.

## Cause

A takeover that had lost its mirrors too named the roomiest spare, whether or not the copy fitted, and booked nothing.

## Fix

The taker measures its copy and books room on the spare, as a rebuild does. With no booking it takes over all the same, and serves reads until there is a mirror.

## Test

`test_a_takeover_sends_no_copy_to_a_host_without_room` in `tests/clients/test_disks_failing.py`.

## Cost

Such a takeover waits for one more round trip, and for half a second at most.

## What failed

Nothing.
