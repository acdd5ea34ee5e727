# B1083: an import exited 0 though its source was being written

## Found by

A model that read the code. It had no script.

## How it showed

Keys are copied one by one, so the tenant got a state that the source never had.

## Cause

The manual said to stop the writers, and nothing checked.

## Fix

An import of all the databases that have keys compares the source's count of changes before and after, and exits 1 if it has moved.

## Test

`test_an_import_fails_if_its_source_is_written_to_and_leaves_no_draft`, in `tests/clients/test_import_export.py`.

## Cost

A first pass over a live server now exits 1, having copied its keys.

## What failed

Redis has one count for all databases, and a save sets it to zero. So writes go unseen if only one of several databases is copied, or if the source saves after the last of them.
A tenant shows no such count, so an export is not checked.
