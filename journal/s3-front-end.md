# The S3 front end

This is the first design, in which `s3s` served each request. [One reading of a request](s3-one-parse.md) replaced its guards, its
signatures and its look ahead of the gate.

## Every answer goes through the gate

`s3s` answers many requests without calling us: a bad signature, an expired URL, an unknown operation. A verdict on a
secret depends on the tenant's state, so a fenced clone must not give one. Confirming before every request would cost
a second round trip. So the signature is checked against the session's secret, the operation's own transaction is the
confirmation, and a wrapper confirms afterwards only if no transaction ran. A session dies with its secret, so an upload
that began under the old one cannot end under the new.

A large `PUT` first looks at the bucket, the conditions and the quota without waiting for the ledger, so that it is
refused before `100 Continue`. Only a refusal waits. Copies at first used the same shortcut to read their source. That
was wrong: a small source that was not yet anchored could be lost in a reboot and still appear in the copy.

## Options are allowed by name

Checking each unsupported field of each input structure misses whatever `s3s` does not parse, and an unknown query
parameter turns a new kind of `PUT` into an overwrite. So each operation lists the headers and parameters that it
understands. The price showed at once: version 2.36 of the aws CLI sends a header with every copy that was not on the
list. A refusal that names the header is still better than a silent wrong result.

## Version 2 signatures

I meant to refuse them. But boto3's `generate_presigned_url` makes them by default, so they are accepted in URLs, and
only there. `s3s` compares them with `!=`, where it uses a constant-time comparison for version 4. We cannot reach that
code. The difference is that of comparing 28 bytes, and each guess waits for a ledger round trip.

## One stream

MD5 is the ceiling: the ETag needs it, it cannot be split, and `openssl speed` gives 750 MB/s on this machine. In a profile
of an upload it was 44% of the enclave's time; BLAKE3 and AES-GCM, for TLS and the disk, were 7% together. So it runs on a
thread of its own, beside the stages that encrypt and write.

The first version (f1c008d) held about 13 MiB at a time, yet the process grew by 58 to 67 MiB in four runs, against a
bar of 64. The stream's task moves between threads, and the allocator keeps freed megabytes for each thread. Cutting
the stream into a few buffers that are used again brought it to 46 to 56 MiB in three runs. The rest is mostly the
allocator too: with its huge pages off, the same run took 29 MiB.

`s3s` holds each `aws-chunked` chunk whole, and a client may send an object as a single chunk. Unsigned chunks are
therefore cut up before `s3s` sees them.
