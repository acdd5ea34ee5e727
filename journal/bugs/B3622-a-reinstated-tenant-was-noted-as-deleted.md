# B3622: an archiver noted a tenant as deleted while it was being reinstated

## Found by

A model, testing the archive.

## How it showed

A name had had two tenants. The ledger went back, and was reinstated beside a running archiver, which noted the living one as deleted. The next round took that back. If the fleet was lost before then, `archive recover` left the tenant out, and said so. Its points were kept.

## Cause

It is [B3621](B3621-a-tenant-was-denied-as-it-was-reinstated.md)'s kind. The ledger showed the earlier tenant's tombstone, and by the time that the hosts were asked whether they refused the later one, it was served.

## Fix

The archiver asks the ledger again after the hosts.

The script still failed with that (B3630). Two more reads could straddle the reinstatement: the name's head was another tenant's, and then this one's chain existed, which means that it has been followed. So the head is read again after that too.

## Test

The finder's script, which repeats a rewind until a round meets the moment. No test in CI forces that order.

## Cost

One more read of the ledger for each lost fleet's tenant that is noted as replaced.
