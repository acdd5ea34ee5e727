# B1830: an old copy of an archive passed for current at another URL

## Found by

A model that read the manual's caveats, and tried this one.

## How it showed

An archive was copied, and then got a newer point. `tenant recover` from the copy gave the older value, and `archive verify` passed, both with status 0. At the archive's own URL the same bytes were refused.

## Cause

The ledger knew an archive by the digest of its URL and its salt. At another URL it was a stranger, and a stranger was taken for current without a word.

## Fix

The id is the salt alone. A true stranger, such as a lost fleet's archive, still cannot be judged, and the command now says so. [The design](../archives-in-the-ledger.md) has its own page.

## Test

`pytest tests/clients -k B1830`.

## Cost

A recovery from a backup of the archive needs `--at`.
