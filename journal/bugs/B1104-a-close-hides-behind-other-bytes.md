# B1104: the API missed a close behind other bytes

## Found by

The model that tested the operator's tools, while it tried to break B811's fix.

## How it showed

A paused API process woke to a `DELETE`, a spare line end or second request, and a close. It deleted the next tenant of that name.

## Cause

B811's fix relied on `hyper` dropping the request at a close. `hyper` does not read while it holds unread bytes.

## Fix

A task reads up to 64 KiB ahead of `hyper`, and ends the connection's operations at the close.

## Test

`pytest tests/clients -k B1104`.

## Cost

One more copy of each request. A caller that is over 64 KiB ahead of its replies for a second counts as gone.

## What failed

A close behind more than 64 KiB is still seen only after that second, or when the requests before it have been read.
