# B1930: bulk loads by redis-py were refused halfway

## Found by

The model that tested the Redis front end, before any release.

## How it showed

Eight blocking clients each sent a pipeline of 50 MB to a healthy but busy host. Seven got `TRYAGAIN` for over half of their commands. On 0.8.0 all eight loads succeeded.

## Cause

[B1804](B1804-an-asyncio-pipeline-ran-eleven-times.md)'s fix read every redis-py's pipeline ahead, and refused what did not fit after 3 s. Together they filled the tenant's share, though each was well under the stated 128 MiB.

Few of a host's clients need that. It speaks only TLS, and from Python 3.11 asyncio takes a whole pipeline at once there, so nothing times the sending. On 0.8.0, with a slow owner and 50 MB, one `INCR` counted:

| Python | redis-py | Count after 22 s |
|---|---|---|
| 3.10 | 8.1.0 | 5 |
| 3.11 | 8.2.1 | 1 |
| 3.14 | 8.2.1 | 1 |
| 3.14, with uvloop | 8.2.1 | 1 |

## Fix

A host hurries only redis-py 8.0 and 8.1. Earlier releases have no default time-out, and 8.2 needs Python 3.11. A run, which has no TLS, still hurries them all. Each row above now counts 1.

## Test

`pytest tests/clients -k B1930`, and `a_host_slows_down_the_releases_of_redis_py_that_do_not_time_their_sending` in `crates/resp/src/conversation/tests.rs`.

## Cost

Blocking clients of 8.0 and 8.1 can still be refused, since a write that runs twice is worse. The manual says so.
An asyncio client can still send a pipeline again, as in 0.8.0, if it is older, has a time-out set and runs on Python 3.10 or older. So can one whose TLS is added by a proxy.

## What failed

Telling the clients apart by the sizes of their TLS records was rejected by reading. The TLS library joins records as it reads them.
