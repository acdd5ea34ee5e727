# B936: a deletion leaves its last writes out of a running archive

## Found by

The model that tested what the manual and the journal admitted.

## How it showed

A tenant was written to and deleted between two rounds. It was recovered without that write.

## Cause

`tenant delete` does not wait for a last point.

## Fix

None yet: this is open. A deletion would have to stop the tenant's writes, and then wait for an archiver that may be a minute away, or dead. The manual says to run `archive run --once` first.

## Test

`pytest tests/clients -k B936` is expected to fail.

## Cost

None.

## What failed

No fix was tried.
