# A small enclave, and one keyring

## The problem

A review of the design found four faults in what holds the keys, all by reading and with `nm` and `cargo tree`.

- The units ran the whole `keelbox`, with the hostile harness, the Raft server and the certificate issuer in it. The test that kept the enclave small guarded a program that the install guide never named.
- `s3s` was still linked, though [we parse and verify requests ourselves](s3-one-parse.md). It gave XML, error codes and three small parsers, and brought 57 crates.
- The fleet's key was a public, serialisable array of bytes, cloned into each part that needed it. No key was wiped.
- The enclave could be dumped ([B2080](bugs/B2080-an-enclave-could-be-dumped.md)).

## The keyring

`FleetKey` is now private to `seal`. A bundle gives a `Keyring`, which belongs to one host and is asked by use: a tenant's key or secret, this host's own files, or what all hosts share.
One key still serves all three, and no stored byte has changed. The split is for the next step, in which each use gets a key of its own.

| Choice | Why |
|---|---|
| `own_key(context)` takes no host | The old call could derive any host's key, which a key for each host cannot. Only usage vouchers needed that, and have `voucher_key` |
| `unseal_secret` takes a head, not a tenant's id | Secrets will be sealed under the tenant's key, which comes from the head |
| `unseal_key` still takes an id and bytes | A log is replayed with no ledger, and so with no head |
| A key's bytes are behind an `Arc` | Wiping an array on drop misses every copy that a move leaves. A clone now shares one place |

`seal_key` still serves both a fence and the log, and `seal_secret` takes an id. Those two must change when fences carry a key for each holder.

Wiping is not complete. BLAKE3 copies a key to the stack, and TLS and S3's signatures keep what they derive. The buffers with which `init` writes bundles are not wiped. No test looks at freed memory.
A wrong guess: wiping `Identity` looked free, but a type with `Drop` cannot be taken apart, so a dozen callers now clone a field.

## The units

A host's unit runs `keelbox-enclave`. Three ways to tell of a missing program were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| A second program in the `keelbox` package, so that one `cargo install` gives both | Cargo would give it that package's features, the issuer among them |
| `AssertFileIsExecutable`, or an `ExecStartPre` that fails | It would stop a host whose override starts another program |
| **An `ExecStartPre` that only says how to get it** | systemd's own error follows it, and the unit starts once the file is there |

`init` refuses to overwrite a unit with a line that it would not have written. It must therefore still know the old `ExecStart`.

## XML

| Option | Verdict |
|---|---|
| `quick-xml`'s serde layer | Not built. Its errors and its treatment of spaces are its own, and a key's spaces are part of the key |
| **A writer and a reader of under 150 lines each, on `quick-xml`'s events** | Each operation writes its fields in order, from the data that it has |

The old code rewrote each request's document before `s3s` read it, to mend CDATA sections and wide characters. That copy is gone, and with it the refusal of a body that it would have grown by over 16 KiB.
The limits on size, depth and items are the same. SHA-1 and SHA-256 now come from AWS-LC, which has no MD5.

`tests/clients/s3_answers.py` sends 2,527 requests, of which about 1,600 are documents with seeded damage. The builds before and after gave the same status, headers and body for each, with dates and random ids masked.
It sends no forms. Two differences are known from reading: the refusal above, and a malformed ARN as a copy's source, which now gets 501 like a well-formed one, and not 400.

The stand-in for `httpdate` stays. It is `hyper` that needs it ([B61](bugs/B61-clock-past-9999.md)).

## What each gains

| | Before | After |
|---|---|---|
| The program that a host runs, stripped, in the `dev` profile | 81.1 MB | 42.1 MB, by the units alone |
| The same without `s3s` | | 41.8 MB |
| Outside crates in `keelbox-enclave`, each version and macro counted | 208 | 151 |

The linker had already dropped most of `s3s`. So its removal gains in what must be trusted and built, and hardly in bytes. Release builds were not measured.

The enclave's CPU time for one request, in µs, in three alternating runs. These are `dev` builds on a busy machine, so they show only that nothing got much slower.

| Request | With `s3s` | Without |
|---|---|---|
| Put 4 KiB | 1,414, 1,509, 1,594 | 1,483, 1,561, 1,492 |
| Get 4 KiB | 506, 441, 446 | 484, 405, 314 |
| List 1,000 keys | 3,361, 3,193, 3,247 | 2,997, 3,153, 2,683 |
| Delete 1,000 keys | 4,320, 4,435, 4,372 | 4,305, 3,975, 4,209 |
| Put 8 MiB with SHA-256 | 48,383, 47,834, 48,319 | 46,994, 48,621, 47,757 |
