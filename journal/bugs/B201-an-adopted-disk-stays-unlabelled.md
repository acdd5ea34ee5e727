# B201: an adopted disk stayed without its label

## Found by

The independent check, when its swap of disks happened to come soon after its shuffle.

## How it showed

Five of seven disks had no label minutes after they were back with their own hosts. A host that was then given another's disk took it, and did not exit.

## Cause

Since [B133](B133-swapped-disks-get-the-wrong-labels.md) every copy that comes after the start counts against a disk, for as long as the process runs. New tenants do too.

## Fix

After two minutes a disk is labelled if it has no other host's copy left. The check waits for each host's own label, and fails if it does not come.

## Test

`test_an_adopted_disk_is_labelled_though_most_of_its_copies_came_later`, in `tests/clients/test_disks_host_log.py`.

## Cost

A wrong disk with no label is soon refilled and cleared of leftovers, so after two minutes it gets the label of the host that it is in. By then it has only that host's copies.
If it is put back later, its first host refuses it, and says which file to remove. A swap of 150 s showed that, and lost nothing.

## What failed

Nothing.
