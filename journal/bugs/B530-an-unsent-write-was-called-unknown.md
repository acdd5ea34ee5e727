# B530: a relay said `UNKNOWN` of an S3 write that it had never sent

## Found by

`scripts/roll` from 0.6.0, which allows no `UNKNOWN`, and got one. No answer was wrong. Three more runs at once on the same four cores, with the replies' texts printed, got 678. Of those, 50 said "operation was canceled".

## Cause

A stopping owner closes its relayed connections. The relay took any failure of a write for one in doubt, even if hyper had not written the request, or the owner had never asked for the upload's body.

## Fix

Both now get `TRYAGAIN`.

## Test

`test_an_upload_whose_body_never_left_the_relay_had_no_effect`, which fails without the fix. No test forces the race in which a request is not written at all.
