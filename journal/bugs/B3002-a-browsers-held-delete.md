# B3002: a browser's held `DELETE` removed a newer object

## Found by

A model, testing against public reports.

## How it showed

A host held a page's deletion of a missing key. Chromium sent it again by itself, and the page then stored the object. The held request removed that.

## Cause

A first attempt that changed nothing stored no entry, since none could have come before it. But Chromium's second request also says `attempt=1`.

## Fix

Every call that succeeds is remembered, so the case is gone.

## Test

`pytest tests/clients -k B3002`.

## Cost

A deletion of a missing key by one of [the known libraries](../s3-calls-run-once.md#whose-ids-count) is a write. A full disk, or the limit of entries, can give it a 503. A deletion that removes something still passes both.
