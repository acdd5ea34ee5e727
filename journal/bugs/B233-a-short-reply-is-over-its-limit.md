# B233: a reply of 15 MB was said to be over 64 MiB

## Found by

The model that tested the clients.

## How it showed

`HGETALL` of 800,000 short fields got `ERR the reply is over its limit of 67108864 bytes`. 0.4.0 does the same.

## Cause

The limit is on a reply's memory, which is 40 bytes more for each string. The manual said that only of requests.

## Fix

There are two limits: 64 MiB of the strings' own bytes, and 3 million strings. A reply at both takes 179 MiB, which fits a default share.

## Test

`test_a_reply_of_many_short_strings_is_judged_by_their_own_size`, in `tests/clients/test_hashes.py`.

## Cost

None.

## What failed

Counting only the bytes that are sent was weighed. One reply could then need more memory than a tenant's share, and would get `TRYAGAIN` for ever in place of `ERR`.
