# Backup and restore

## What a backup holds

| Option | For | Against |
|---|---|---|
| A logical dump, encrypted afresh | Only live bytes | A second format and a second cipher, and a scan of a moving tenant |
| **The segments' prefixes that one anchored version needs** | Sequential reads, no new cryptography, and it opens with the code that boots a tenant | It carries dead bytes too, at most what cleaning allows |

Only the second was built.

## Verifying it offline

Checking a region takes the tenant's key, which never leaves an enclave. A checksum in the file would catch rot and
nothing else. So the enclave signs the digest of the whole stream with the tenant's signing key, under a prefix that no
record can start with. Anybody with the public key can then tell that these are the bytes that an enclave read and
authenticated. A restore does not rely on that signature: it opens the version against its signed anchor.

## Consent

The token is a MAC, under the tenant's secret, of the tenant's id, the hash of the head, and the target version.
Naming only the target would let a retried restore erase the writes made after the first.
`a_retried_restore_does_not_erase_the_writes_made_after_the_first` holds that case.

The price is that any record voids a token. A tenant whose keys kept expiring could so never be restored, as each sweep was
a commit. Binding the token to the last *user* write would avoid that, but the chain does not tell the two apart, and an owner's
word for it could not be checked by the enclave that restores. So the request has the owner keep the region still: no sweep and no
checkpoint until the next write, which voids the token anyway. Nothing about safety rests on that.

The administrator issues secrets, so it could make a token. A key that the tenant registers would stop that, but the
same administrator could as well log in and delete every record. What the design does stop is a restore that nobody
can see: the fence is marked, is locked for a year, and turns every earlier receipt's verdict to `given-up`.

## Fresh segments

The backup is unpacked beside the tenant's folder and copied into segments of the new generation. Putting its
segments back in place would be faster, but a holder that acts late on an older version's "no longer needed" could
then remove files that the restored version needs.

## Two copies before the fence

The fence used to go out once the restoring host had the new version, and the command then waited for a mirror. That kept the
command honest, but not the tenant safe: the independent check cut that host off and then emptied its disk, and a tenant with
two good mirrors of its old version was refused.

| Option | Outcome |
|---|---|
| State the exception: keep the backup until the command has exited 0 | Not taken. One lost disk must refuse nobody |
| The administrator sends the backup to two hosts | Not built. Each would make fresh segments of its own, and the fence names one version |
| Fence first, and ship as any boot does | The bug |
| **The host copies the fresh segments to one mirror, and then fences** | Kept. It moves no more bytes, as that mirror is whole when it is compared |

A restore is most needed when every holder is gone, so a spare host will do, and the fence then names it as a mirror. Until then
the head gives that host no copy, and its look for leftovers would remove the segments. A lease in memory would not outlast a
restart. So the rule is in the names: a head says nothing about segments of a later generation. The price is that a restore that
fails leaves its segments on two hosts, until the tenant's later fences.
