# B831: a second recovery gave the old secrets to new tenants

## Found by

The model that tested the archive.

## How it showed

A fleet was lost twice, and recovered with the same `--out`. A client of the second fleet logged in to the third, and read data that lacked its writes. A secret that had been rotated away worked again.

## Cause

A secret followed from the file's one seed and the tenant's name.

## Fix

Each run draws its own seed, and adds it to the file before it makes a tenant. Earlier seeds serve only to recognise the tenants that earlier runs made.

## Test

`pytest tests/clients -k B831` recovers into two fleets with one file.

## Cost

The file has two more fields, `runs` and `ids`. One from 0.7.0 is still read.

## What failed

Binding the secret to the new tenant's id would need a new message, since the host draws that id after it has been sent the secret.
