# B1326: an unpacked array with a nil had another length than in Valkey

## Found by

A model that compared replies with Valkey's.

## How it showed

`#cmsgpack.unpack(...)` differed for an array with a nil in it.

## Cause

Lua leaves that length open, and it follows from how the table grew. Keelbox made the table at its full size.

## Fix

The table grows by one item at a time.

## Test

`pytest tests/clients -k B1326`. It compares all 128 arrays of seven items.

## Cost

A long array is copied as it grows. That was not measured.
