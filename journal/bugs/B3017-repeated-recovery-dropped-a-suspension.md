# B3017: a repeated recovery dropped suspensions

## Found by

A model, testing the archive.

## How it showed

`archive recover` was killed between making a tenant and suspending it, and an archiver made a round. The repeats failed with a false cause, and then handed the tenant over unsuspended.

## Cause

The round marked the lost tenant as deleted, so the half-made successor was taken for the source.

## Fix

For a tenant that an earlier run made, the source is the tenant whose point has the time that the run wrote down. That works with the files of earlier releases too.

## Test

`pytest tests/clients -k B3017`.
