# B187: asking for a restore kept an empty tenant at its quota

## Found by

The model that tested the operator's tools a third time.

## How it showed

Keys with lifetimes filled the quota, and a restore was asked for and dropped. The keys expired, and every upload still got `QuotaExceeded`.

## Cause

The request stops the sweeper until the tenant next tries a write. S3 refuses an upload before it tries one.

## Fix

Any question for room that is not surely there ends the stillness too. Uploads, volumes and pipelines all ask it in one place.

## Test

`test_a_restore_that_is_only_asked_for_keeps_no_room_from_an_upload`, in `tests/clients/test_restores.py`.

## Cost

The first write after that can still be refused, until the sweeper has run.

## What failed

Letting the sweeper run whenever a tenant is near its quota was dropped on paper. An upload can be larger than any such margin.
