# B310: On a very slow link, copies started over without end

## How it showed

On links of 0.5 MB/s, a refill counted 1.3 GB as sent and stored 21 MB.

## Cause

A mirror that stored nothing of a tenant for 15 s was compared afresh, and what was on its way was then turned down. A piece takes 2 s on such a link. So a tenant that stood behind eight
others always seemed stuck, whether it waited for room or its pieces were already on the link.

Below 0.26 MB/s no piece arrived at all. A server sent heartbeats only once it had a whole request, so the caller gave the link up after 4 s.

## Fix

A tenant is not stuck while pieces that are ahead of its own are being stored. The same holds for a piece's deadline. A server now sends heartbeats while a request is arriving.

## Test

`a_link_of_half_a_megabyte_a_second_carries_only_bytes_that_are_stored`, in `checks/sim/tests/placement/returns.rs`. With only the wait for room excused, it stored 11 MB of the 30 that the link could carry.
