# B3015: `status` said "has every write" by a retired archive's word

## Found by

A model, testing the archive.

## How it showed

After a scratch archive was made and retired, each host's lag was 0, though the only archive lacked a write.

## Cause

A host kept one mark for all archives, and never heard of a retirement.

## Fix

It keeps each archive's word apart, and drops those that the register has retired. It reads the register itself, since a message from `archive retire` would miss a host that was cut off.

## Test

`pytest tests/clients -k B3015`.

## Cost

A host that has heard of an archive reads the first group's register every 5 s, and keeps 48 bytes for each tenant and archive. The lag can be wrong for those 5 s.
