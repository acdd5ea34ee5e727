# B37: damaged keys made a host's own disk another fleet's

## Found by

The model that wrote the earlier fix, on reading it again.

## How it showed

A host with no label and no heads, and two damaged bytes in each logged key, exited at every start.

## Cause

Only the sealed keys said whose a log was. `opens_but_for_a_byte` guessed one damaged byte, which fitted the seed that had failed.

## Fix

Each log file's name has 16 hex digits that are derived from the fleet's key. One such name makes the disk this fleet's. The guessing is deleted.

## Test

`test_damaged_keys_in_the_log_do_not_make_a_disk_another_fleets`. The simulator's story of the same name now damages two bytes.

## Cost

Version 2 of the host's log. A disk that 0.4.0 left with no label, no heads and damage in every logged key is refused, with a message that says what to move.
It used to start if exactly one byte of the first key was damaged.

## What failed

Nothing was tried first. The mark is in the name and not the header, since damage to a file's bytes cannot reach its name.
