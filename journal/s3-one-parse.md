# One reading of an S3 request, on the ledger's time

## The problem

`s3s` checked signatures and chose the operation, and our guards stood around it. Four kinds of fault had that one cause.

- The guards parsed the request again, and differently. A crafted `Authorization` header showed them one list of signed headers and
  `s3s` another, so a signed `PUT` could carry an unsigned `x-amz-copy-source`. `PUT /bkt%2Fbig` was a bucket to us and an object to
  `s3s`, which skipped our bound on chunks. A repeated parameter had been a third case.
- `s3s` reads the wall clock itself, and the host sets that clock.
- It compares version 2 signatures with `!=`.
- It refuses what AWS accepts: the region `US`, `Date` in place of `x-amz-date`, and headers beyond ASCII.

## Options

| Option | Verdict |
|---|---|
| Set the allowed skew to the maximum, and judge the age ourselves | The end of a presigned URL is not configurable, so a clock that is ahead still decides an answer |
| A patched copy of `s3s` | A very large crate to carry, and the guards still cannot see what it parsed |
| Sign the request again with `aws-sigv4`, and compare | It is a signer: it adds its own date header, and has no version 2 |
| Verify ourselves, then hand `s3s` a cleaned request | Two parsers remain, and it parses XML on a worker, where it cannot be sliced |
| **Parse, verify and route ourselves; keep `s3s` for XML, error codes and names** | One reading. Chosen |

Only the last was built (d9943da); the others were ruled out by reading. It adds about 600 lines for signatures and the chunked
framing, which is plumbing that we would rather have had from a library. The cryptography is still `aws-lc-rs`, whose `verify` takes
constant time. A fuzz target mutates signed requests, and fails if one is accepted with another meaning.

A chunk's data is now passed on before its signature is checked. Nothing names it until the whole body has been, so the limit of
16 MiB on a signed chunk went, and with it the code that cut unsigned ones.

## Whose time

A read is judged by the time that comes with its confirmation, at no cost. A write cannot be undone once it is applied, so it must be
judged before. The last time heard is only a lower bound: a host that holds the ledger's answers back keeps it still, and an expired
URL would write.

Asking first doubles a small `PUT`, from one round trip to two. So a write signed in its headers skips that when its own date, which
the host cannot forge, is within 2 s after and 60 s before the last time heard. The object gets the later of the two. A presigned
write always asks, while its body arrives.

That left a frozen host able to apply an expired write, and dates that came from a client's clock. [The dates of objects](object-dates.md)
has what replaced it.

My first plan dated objects by the last time heard alone. A host can keep that old, so a later overwrite
could share its date with the first version, and get a wrong 304. With a ledger 300 ms away, a `PUT` took 312 ms, and 315 ms after 8 s of
silence; a presigned one took 635 ms.

I missed one reader of the clock until the test set it to the year 11,000. `hyper` formats a `Date` on every poll, even with that
header switched off, and panics past 9999. The panic closes that connection only. That is a host denying service, not a wrong answer.

## No look ahead of the gate

A large upload used to peek at an unconfirmed transaction, to refuse a missing bucket before `100 Continue`. Whether it continued told
the client about state that no ledger had confirmed, and a flag recorded whether some transaction had passed the gate.

Now a reply is built only from the proof that a transaction returns, and a failure without one is confirmed before it leaves. The
early check is an ordinary gated read. Waiting for it would add 30 ms to each 8 MiB part, so it runs beside the upload, and is dropped
if the body arrives first. From 64 MiB it is awaited, since a client that is refused in the middle of such a body sees only a reset.

`100 Continue` still says that the signature matched, without a confirmation. It is no answer, and a relay needs it to tell a
tenant's upload from a stranger's.

The sweep now makes one ledger read for each tenant every hour, about 11 a second for the whole fleet. That was the price of removing
the last way to see a transaction's result without the gate.

## Options that are ignored

The first design allowed options by name for each operation, and refused the rest. pyarrow and s3fs-fuse could do nothing. An unknown
option on a read can at worst be unanswered, so it is ignored. On a write it could be a lock or a condition, so it is still refused,
but the list of harmless ones is now shared by all operations, from the API reference.

## What downloads keep on disk

A download holds handles on its version, so a tenant could upload, begin a download and delete, again and again: 960 MiB on a quota
of 33. Counting those bytes in the quota would let anybody with a presigned URL block the tenant's writes. Refusing further uploads
does not bound it either, since the cleaner's own copies can be held the same way. So the readers give way: once they keep more than the
quota and a quarter, a timer takes their handles. It must be a timer, since a stream that nobody reads is never polled.
