# B1082: a copy raised a stream's `max-deleted-entry-id`

## Found by

A model that read the code. It had no script.

## How it showed

A stream whose pending entries had been trimmed arrived with that counter above zero.

## Cause

Such an entry is copied as a stand-in, which was removed with `XDEL`. `XSETID` cannot set the counter back to zero.

## Fix

If the source has only been trimmed, its stand-ins are trimmed too.

## Test

`test_a_stream_whose_pending_entries_were_trimmed_keeps_its_counters`, in `tests/clients/test_import_export.py`.

## Cost

None.

## What failed

Nothing else was tried.
