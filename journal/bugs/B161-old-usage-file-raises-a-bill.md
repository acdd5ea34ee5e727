# B161: a `usage` file in the old format raises a bill

## Found by

The model that tested the operator's tools after the first fixes.

## How it showed

In a new fleet, a host wrote a `usage` file in the format of 0.3.0 and restarted. Two requests were billed as 1,000,000,002. 0.4.0 does the same.

## Cause

That format has no key. The command believed it once from each host, even in a fleet that never ran 0.3.0.

## Fix

Unsigned counts are never billed. An enclave reads no file that lacks a tag. It also drops the unsigned counts that 0.4.0 and 0.5.0 carried over into a tagged file,
and the command leaves those in `usage-seen` out of its sums. Neither format changes.

## Test

The three tests marked B161 in `tests/clients/test_ledger_long_histories.py`, for fleets of 0.3.0, of 0.4.0 and of today.

## Cost

In a fleet that ran 0.3.0, totals fall once by what that release counted. A true file of 0.3.0 has no key either, so nothing tells it from a forged one.

## What failed

The first idea was to tell an old tenant by its chain. But a creation has format 1 in every release, so one that 0.3.0 made and never fenced again looks new. A key in `admin.toml` would have needed new versions of two files.

0.5.0 gave a new fleet's root certificate another name, and refused such files in those fleets only. That left every older fleet open until its first `usage`.
