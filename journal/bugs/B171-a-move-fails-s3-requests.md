# B171: a planned move gave S3 requests a 503

## Found by

The independent check, in its first run after it was made to ask for a cause of each error.

## How it showed

Five `GET`s of 280,000 requests got `TRYAGAIN the tenant has just moved to another host`, with no fault. The fleet had moved their tenant by itself. The manual allows a 503 only for an upload that is under way.

## Cause

A relay keeps its link to the owner for the client's next request, which may come a minute later. The former owner refused that request, and the relay passed the refusal on. A request that
was at the owner as the tenant left got `FENCED`.

## Fix

A relay keeps a request's body until the owner asks for it. If the owner says that the tenant has moved, the request is still whole, and goes to the next one. A request with no
body that is fenced as its tenant leaves goes the same way. An upload whose body has been read still gets its 503.

## Test

`test_requests_through_a_relay_that_knew_the_old_owner_reach_the_new_one` and `test_small_reads_get_no_error_while_their_tenant_moves`, in `tests/clients/test_s3_transfers.py`.
Three tests of a relay's link now have the link ask for the body, since the relay no longer sends it unasked.

## Cost

A relayed body of up to 8 KiB waits one round trip between two hosts. Not measured.

## What failed

Having the former owner relay the request once more was weighed: the new owner could then not tell that the first relay had paused, which [B4](B4-woken-host-runs-an-abandoned-write.md) needs.
The first fix left out requests that were already at the owner, and its second test showed that.
