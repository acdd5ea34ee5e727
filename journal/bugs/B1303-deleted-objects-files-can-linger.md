# B1303: a deleted object's files can linger after a new generation (open)

## Found by

The client tests, on a very busy machine.

## How it showed

A download was open, the tenant got a new quota, and the object was deleted. Its 48 MiB were still on disk 55 s later, where they usually go within 2 s. That happened once on `5eece9ad`, in 1 of 40 runs on `647d6183`, and in none of 40 on `4d96e23e`.

## Cause

Not traced. The host logged nothing.

## Fix

None.

## Test

`test_a_download_outlasts_the_removal_of_its_files`. Only that wait is excused.

## Cost

None.
