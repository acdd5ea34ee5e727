# B161: a `usage` file in the old format raises a bill

## Found by

The model that tested the operator's tools after the first fixes.

## How it showed

In a new fleet, a host wrote a `usage` file in the format of 0.3.0 and restarted. Two requests were billed as 1,000,000,002. 0.4.0 does the same.

## Cause

That format has no key. The command believes it once from each host, even in a fleet that never ran 0.3.0.

## Fix

A new fleet's root certificate has another name. It is in each sealed bundle, so no host can change it, and an enclave of such a fleet reads no file that lacks a tag.

No fix is possible for a fleet from before 0.5.0: a true file of 0.3.0 has no key either. It is believed in that fleet's first `usage` only, which the upgrade to 0.4.0 has always asked for.

## Test

`test_a_usage_file_of_the_old_format_raises_no_bill_in_a_new_fleet`, and `test_a_fleet_that_ran_an_early_release_keeps_its_counts`, in `tests/clients/bugs/test_long_histories.py`.
`test_a_usage_file_of_the_old_format_raises_no_bill_in_a_fleet_that_never_wrote_one` shows what is left, in a fleet of 0.4.0, and is expected to fail.

## Cost

None.

## What failed

The first idea was to tell an old tenant by its chain. But a creation has format 1 in every release, so one that 0.3.0 made and never fenced again looks new. A key in `admin.toml` would have needed new versions of two files.
