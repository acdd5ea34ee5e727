# B3510: A slow disk passes for one that has lost bytes

## Found by

A model, testing limits, saw it once in a log. The cause was found by reading, and then forced. Whether it was that log's cause is not known.

## How it showed

A mirror said "bytes that were written have gone", stopped counting, and was compared again. Nothing was lost.

## Cause

The owner released a segment, as it does for an abandoned upload, while the mirror's disk was still taking a piece of it from the bulk link.
The removal took back what had been promised of the segment. The put then ended and promised its bytes, and its check found them gone.

## Fix

A copy's removals wait for the puts that are under way, and their checks.

## Test

`a_segment_that_is_released_while_a_slow_disk_takes_its_bytes_is_no_fault`, in the mirror's `races.rs`.
