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

The price is that any record voids a token, even the commit that a tenant makes by itself when it goes idle. Binding
the token to the last *user* write would avoid that, but the chain does not tell the two apart, and a refused tenant,
which is the case that matters, has a head that stands still.

The administrator issues secrets, so it could make a token. A key that the tenant registers would stop that, but the
same administrator could as well log in and delete every record. What the design does stop is a restore that nobody
can see: the fence is marked, is locked for a year, and turns every earlier receipt's verdict to `given-up`.

## Fresh segments

The backup is unpacked beside the tenant's folder and copied into segments of the new generation. Putting its
segments back in place would be faster, but a holder that acts late on an older version's "no longer needed" could
then remove files that the restored version needs.
