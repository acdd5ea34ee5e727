# B2801: Node's `fetch` fails on a slowed upload that is stored

No release has it. It came with the fix of B2443.

## Found by

Nine clients each put 2 MiB under `--traffic 25KiB`, at the owner and relayed, which takes 82 s. boto3, curl with and without `Expect`, s5cmd, rclone, urllib3, Java's `HttpClient` and Node's `https` all succeeded.
Node 20's `fetch`, with a presigned URL, ended both times in `SocketError: bad response`. The object was stored.

## Cause

Any client that waited 20 s for its answer was sent a `100 Continue`. HTTP tells clients to skip one that they have not asked for, but `fetch` closes its connection.

## Fix

Only a client that has sent `Expect: 100-continue` is sent more of them. boto3 sends that with its uploads, and B2443 was about its time-out.

Another status would not do, since Python's `http.client` skips only 100. A list of the clients that fail would never be whole.

## Test

`only_a_client_that_asks_to_continue_is_given_signs`, in `crates/s3/src/http/signs.rs`.
