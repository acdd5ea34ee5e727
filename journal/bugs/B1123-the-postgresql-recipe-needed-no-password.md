# B1123: the PostgreSQL recipe needed no password

## Found by

The model that listed the manual's caveats.

## How it showed

Any user of the machine could log in as the superuser through the published port. With `--serve`, so could any run that may link.

## Cause

`initdb` trusts local clients by default.

## Fix

The recipe sets SCRAM and a password, from `PGPASSWORD`, and fails if that is empty.

## Test

`pytest tests/clients -k B1123`, which runs the recipe.

## Cost

A database that the old recipe made keeps its `pg_hba.conf`.
