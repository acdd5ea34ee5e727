# B322: Bytes that a relay does not pass on are not billed

## Found by

The model that [tried to break the fixes](../breaking-the-fixes.md) made after 0.5.0.

## How it showed

Through a relay, a `SET` of 20 MB was billed for 0.0% of its bytes. Half a megabyte of blank lines, lines of spaces or `*0` was billed for under 2%. At the owner each was billed in full.

## Cause

Not traced. These are the requests that a relay can drop or refuse without sending their bytes on.

## Fix

None yet. Count bytes where they are read from the client.

## Test

None yet. Log in at a host that does not own the tenant, send one of those and then an `ECHO`, and compare `received_bytes` in `keelbox usage --json`.
