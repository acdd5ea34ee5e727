# B51: overlapping runs of `usage` billed twice

## Found by

The model that tested the operator's tools.

## How it showed

Totals went 101, 1101, 101, 1101.

## Cause

A run read `usage-seen`, asked the hosts, and wrote its own counts over the file.

## Fix

A run asks the hosts first. It then reads, merges and replaces the file under a lock, in `files::update`.

## Test

`test_a_slow_run_of_usage_does_not_make_a_total_fall`.

## Cost

None to the format. A run waits while another writes the file.

## What failed

A lock on the folder was dropped, since it does not work on NFS.
