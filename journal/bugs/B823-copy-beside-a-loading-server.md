# B823: a copy beside a loading server skipped or overwrote keys

## Found by

The model that tested the archive.

## How it showed

An import left out the databases that Valkey had yet to load, and an export took them for empty. Both exited 0.

## Cause

The list of databases came from `INFO`, which a loading server answers with only what it has reached.

## Fix

`Server::info` waits while the server says that it is loading, or syncing from its primary.

## Test

`test_an_import_waits_for_a_server_that_is_loading`, in `tests/clients/test_import_export.py`. It fails on 0.7.0.

## Cost

The command waits for up to a minute, and then fails with nothing copied.

## What failed

Nothing else was tried.
