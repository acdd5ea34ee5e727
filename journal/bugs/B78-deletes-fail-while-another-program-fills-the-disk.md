# B78: deletes fail while another program fills the disk

## Found by

The models that listed the known bugs, from the journal, the documents or an earlier check.

## How it showed

If another program keeps filling the disk, deletes fail and a volume's program waits for ever. A host that is filled in its first second has no
reserve.

## Cause

See [the earlier page](../store-failures.md).

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_deletes_work_while_another_program_keeps_filling_the_disk` in `tests/clients/bugs/test_full_disks.py`

## Cost

None yet.

## What failed

No fix has been tried.
