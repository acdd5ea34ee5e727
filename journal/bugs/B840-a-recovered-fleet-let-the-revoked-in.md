# B840: a recovered fleet let a revoked operator in, and served a suspended tenant

## Found by

The model that tested what the manual and the journal admitted.

## How it showed

A fleet was lost, and recovered by the runbook. The revoked `admin.toml` rotated a tenant's secret and read its data. A suspended tenant was served.

## Cause

The archive had neither fact. A suspension made no new point, and a new ledger takes every certificate that the authority has signed.

## Fix

From level 8 on, a suspension or a resumption makes a point, and archivers store the signed decrees of the roster.

`archive recover` suspends a new tenant before it hands out its secret, if the last that is known of the source is a suspension. No tenant is recovered from an archive while the fleet admits a credential of the authority's
that the archive shows as revoked. The command revokes such a label itself if the new fleet does not use it. For `admin` it refuses, and names the two commands that are needed.

The revoked `admin` can still reach the empty fleet until then, and `--with-issued` ends what it issued there. A revocation after the archive's last round is lost, as a write is, and so is one that a hostile store withholds.
A backup file has no roster.

## Test

`pytest tests/clients -k B840` has one test for each half.

## Cost

One more step in the runbook, if `admin` was revoked. An archiver now learns the administrators' labels and certificates, and lists one more folder in each round.

## What failed

These lost by reasoning. Replaying the whole roster would let an untrusted archive revive an operator, by keeping its issue and dropping its revocation. Revoking `admin` automatically cannot work:
a revocation names a label, and the new fleet's only operator has that label too.
