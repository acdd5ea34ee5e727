# Running each S3 call once

## The problem

A host can hold back an attempt of a write, wait until the client's retry and a newer write have been acknowledged, and then let it go ([B1803](bugs/B1803-a-held-put-undid-a-newer-one.md)). The request is well signed, and its signature holds for 15 minutes.
A Redis request has nothing that tells it from a new one. An AWS SDK's has: every attempt of a call carries one random `amz-sdk-invocation-id`.

## The design

The transaction that does a call's work stores an entry under a hash of that id, with the answer. Since it is in the region, it is anchored with the write, and no relay, failover or checkpoint needs to know of it. All of it is in `crates/s3/src/once/`, and each operation says `call.once` where it said `call.change`.

## Choices

**The id is not signed by boto3, and need not be.** TLS ends in the enclave, so a host can delay a request, and cannot read, change or repeat it. A proxy that ends TLS is the tenant's own. The holder of a presigned URL is not the signer, and such a URL can outlast any entry, so there the id is ignored.

**A false match would be a silent loss, which is worse than the bug.** So the key also covers the method, path, parameters and source, and the entry has 8 bytes of the body's MD5. What should the same id with another body get?

| Answer | What goes wrong |
|---|---|
| The first answer | A script that copies one request's headers loses every later write |
| It runs as a new call | If a file changes between two attempts, the held one still undoes a newer write |
| 400, which was chosen | That caller sees an error, and it is true |

**The plan's 30 minutes were not enough,** in two ways that reading found. An upload that arrives in time gets a second more for each 8 KiB, so a host can drip a held gigabyte in for 36 hours. The entry is kept that much longer. And a second attempt can be held while a third, signed much later, is answered from the entry. So each answer renews it.

**A look ahead must not refuse a repeat.** An upload checks its condition and the quota before its body, and a copy reads its source first. After the first attempt those can fail for that very reason. So a refusal there looks for the entry, in the same transaction. An ordinary refusal costs no further round trip.

**A deletion that finds nothing must be remembered too,** or its held attempt deletes the next object. That would make each one a write, which a full disk refuses. But the SDKs number their attempts, and before the first there is none. So a first attempt that changed nothing stored nothing. That was wrong, since a browser sends a first attempt twice ([B3002](bugs/B3002-a-browsers-held-delete.md)). Now every call that succeeds is remembered.

**Refusals are not remembered.** Each failed try at a lock would become a write. No write was acknowledged in that call, so the manual's rule stands: an error speaks only for its own attempt.

**Entries take no quota.** Charged, they would make a tenant's use grow as it deleted empty objects, and stay for 30 minutes after it had deleted everything. They have their own space, which the region's count of bytes leaves out. So they need their own bound: one for each 128 bytes of the quota plus 64 MiB. That is about 3,000 writes a second, kept up, for each GiB. Past it a write gets `TRYAGAIN`. Evicting the oldest would let a burst reopen the bug. A deletion that removes something always passes. The quota bounds those only because writes with no id are refused too, which the first version missed ([B1901](bugs/B1901-deletions-passed-the-limit-of-calls.md)).

**One entry, and a sweep that scans them all.** An index by time would double the entries. Keys that begin with their time would make each lookup try several, and a long upload's very many. A scan every ten minutes reads each entry about four times, and a tenant that has none is not asked about at the ledger. None of the three was timed against another.

**A restore brings back the backup's entries.** Calls since then are forgotten with their writes, so a held attempt of one can land. Refusing all that was signed before a restore would shut out a client with a slow clock for up to 15 minutes. The manual says to rotate the secret.

## Whose ids count

Release 0.9.0 took every id for unique, and pyarrow's are not ([B3001](bugs/B3001-forked-jobs-lose-s3-writes.md)).

| Option | Verdict |
|---|---|
| Ignore only `aws-sdk-cpp` | No. The next library with a seeded generator would lose writes as silently |
| Only compare the attempts' numbers and dates | Not enough. Two jobs in one second send the same bytes, and a later call whose first attempt was lost looks like a retry |
| Answer a repeat only while the object is as the call left it | No. A held attempt would then land over a newer write, which is what entries are for |
| **A list of libraries, and then the numbers and dates** | Kept. An unknown library is back to running each attempt, as in 0.8.0 |

The list is from their sources. botocore calls `uuid.uuid4()`, which reads the system's randomness each time. The JavaScript SDK calls `crypto.randomUUID()`, and the Go SDK, which rclone uses, reads
`rand.Reader`. Neither of those runtimes forks. A program that replaces its generator, or a machine that is cloned with its memory, is left to the second check.

A higher number always fits, whatever its date. At first a lower one with a later date never did, on the guess that a clock is seldom corrected. But a host can set the JavaScript SDK's clock back at will ([B3280](bugs/B3280-a-held-attempt-passed-for-a-new-call.md)).
That test was then kept only for botocore, which signs by the system's clock. But a host can step that back too ([B3600](bugs/B3600-a-clock-step-let-a-held-attempt-run.md)), so it is gone.
The same number with an earlier date was taken for a new call too, until a client turned up that [does not count its attempts](bugs/B3402-a-held-attempt-of-the-crt-client-ran.md). Now only a later request can be another call's.

## An attempt that outlives its entry

The entry's life followed the answered attempt's size, and a held attempt's grace followed its own ([B3003](bugs/B3003-a-held-copy-outlived-its-entry.md)).

| Option | Verdict |
|---|---|
| Give an attempt that found no entry only 30 minutes | No. Every slow upload of over 30 minutes would fail |
| Sweep no entry while an attempt is under way | Not built. It needs a register in memory, which the sweep and every way into a write must share |
| **The attempt looks every 5 minutes, and works only up to the time that its looks cover** | Kept. It costs a long upload one read in that time, and a look that fails can only cause a 503 |

## Cost

One host, and `PUT`s of 100 bytes to new keys, with and without the header, on one development build. The figures are for each `PUT`, from the size of the region's files and the host's `/proc/PID/io`. The machine was busy, so nothing was timed.

| | No id | With an id |
|---|---|---|
| Bytes in the region, one writer (two runs) | 355, 355 | 416, 416 |
| Bytes written with checkpoints, 40,000 from 32 writers (two runs) | 1,899, 1,900 | 2,398, 2,483 |
| Bytes read in that load | 174, 121 | 273, 227 |
| Bytes read by the first 200 after a boot (one run) | 629 | 1,078 |
| Calls that read, in those 200 | 1.52 | 1.77 |

So an entry adds 61 bytes to its commit, and 7 more with a CRC32. Checkpoints write it again at a random place in the tree, which makes 500 to 580 bytes in all. The bytes written include some of the answers. A write that succeeds takes no further round trip.
The sweep's cost, and a tenant whose entries outgrow the cache, were not measured.
