# B824: `?db=1` was taken for database 0

## Found by

The model that tested the archive.

## How it showed

An import or export with that URL copied database 0, and exited 0.

## Cause

The number came from the Redis library, which reads that parameter only for Unix sockets.

## Fix

`Server::at` reads the number itself. It refuses two different numbers, and unknown parameters.

## Test

`test_a_urls_parameter_names_the_database`, in `tests/clients/test_import_export.py`. It fails on 0.7.0.

## Cost

A URL with a parameter that used to be ignored is now refused.

## What failed

Nothing else was tried.
