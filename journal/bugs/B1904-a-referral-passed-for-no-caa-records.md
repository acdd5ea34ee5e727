# B1904: a referral passed for an absence of CAA records

## Found by

The model that tested the fix of [B1890](B1890-a-host-could-get-its-own-certificate.md).

## How it showed

`--dns-server` named the server of a parent zone, which had a strict record. The name's own zone had a lax one, on another server. The certificate was installed.

Also, `ca.test ; validationmethods = dns-01` was refused as allowing more than validation by DNS, and so was a record with a space at its end. Neither was in a release.

## Cause

The library reports a referral as "no records", so the search went on to the parent. And its parser takes fewer spaces than RFC 8659 allows.

## Fix

An answer that has name servers, and neither records, an SOA nor an error, is a failed look-up. Spaces around `;` and `=` are dropped before parsing.

## Test

`pytest tests/clients -k B1904`, against the mock DNS server.

## Cost

None.
