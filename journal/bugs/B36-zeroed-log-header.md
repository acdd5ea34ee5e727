# B36: nine zeroed bytes hid a whole log file

## Found by

The model that tested disks.

## How it showed

After a kill, the header of each log file was zeroed. No record was touched, yet the tenant was refused, and the file was deleted.

## Cause

A file that was ready to be used again was marked by a header of zeros, which is also the commonest damage. Seventeen bytes of 1, or any equal
bytes over the header's epoch and the first record's, hid the records in the same way.

## Fix

No header means "empty" any more. Half of an epoch is now a hash of the other half, and a file that is used again gets the header of its next epoch.
A header that fails the check has its file searched by shape.

## Test

`test_a_zeroed_header_hides_no_record`, and in `crates/store/tests/failures.rs` `no_overwritten_header_passes_for_an_empty_file` and the seeded
`any_damage_hides_only_the_records_that_it_touches`.

## Cost

A log that 0.4.0 left in a kill is searched by shape once, which also replays its older records and logs a warning of damage. Not measured.

## What failed

Believing the header by its check alone failed an existing test: a flipped bit in the first record's epoch then cost that record, which the old rule
had saved. So the first record must still agree, or be zeros.

Searching every file by shape would need no header at all. It was not built, since each restart would bring back the records of earlier uses,
and with them removed segments.
