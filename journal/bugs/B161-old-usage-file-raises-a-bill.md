# B161: a `usage` file in the old format raises a bill

## Found by

The model that tested the operator's tools after the first fixes.

## How it showed

In a new fleet, a host wrote a `usage` file in the format of 0.3.0 and restarted. Two requests were billed as 1,000,000,002. 0.4.0 does the same.

## Cause

That format has no key. The command believes it once from each host, even in a fleet that never ran 0.3.0.

## Fix

None yet.

## Test

`test_a_usage_file_of_the_old_format_raises_no_bill_in_a_new_fleet`, in `tests/clients/bugs/test_long_histories.py`, which is expected to fail.

## Cost

None.

## What failed

Nothing was built. Something that a host cannot forge, such as its bundle, would have to say whether the fleet is that old.
