# B1105: the notes of reads took a host past its memory cap

## Found by

The model that tested the clients, while it tried to break B822's fix.

## How it showed

After 1,400 tenants had each made 8,200 S3 reads, an idle host held 440 MiB under a cap of 400. It was never released.

## Cause

B822's notes had a bound for each tenant, and none for the host. They also take 24 bytes each, where 14 had been guessed.

## Fix

The tenants share about a million notes equally. What one forgets counts as read, as before.

## Test

`a_hosts_notes_are_bounded_however_many_tenants_come`. The script that showed it takes a quarter of an hour, and was not run again.

## Cost

On a crowded host, a busy tenant's date conditions fail more often.

## What failed

Dropping notes by age was rejected on reading: an upload is dated at its start, so every slow one would be doubted.
