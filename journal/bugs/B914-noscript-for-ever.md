# B914: `NOSCRIPT` for a script that the connection had sent

## Found by

The models that tested against specifications and reviewed earlier fixes.

## How it showed

After a refused first `EVAL`, ioredis got `NOSCRIPT` in every transaction. A read-only client got it after a move.

## Cause

Libraries take a script for loaded while their connection lasts. The owner had never stored it.

## Fix

The conversation keeps the text of a script that has not been stored, and sends `EVALSHA` as `EVAL` until it has. The owner says when a request has left one unstored: because the client is
read-only, or nothing could be stored just then. An `EVAL` that writes anyway stores its script even while the owner waits for a mirror.

## Test

`pytest tests/clients -k B914`.

## Cost

A new message, at level 8. A read-only client's `EVALSHA` always carries the text to the owner. `EVALSHA` finds a script whose `EXEC` answered nil, which in Valkey it does not.

## A stated limit

A connection keeps up to 32 KiB of unstored scripts, or 1 MiB if their requests failed. Past that a client can still get `NOSCRIPT`, as it can if its host had no memory to read the request.
The manual's tables of limits say so, and `test_32_kib_of_a_read_only_clients_scripts_outlast_a_move` asserts the very number that is kept. Any design has some such bound, since a read-only client's texts must be paid for by a quota
or a share that it may not fill. `NOSCRIPT` is true, and has no effect.

## What failed

Storing a read-only client's scripts was rejected: such a client could then fill the quota.

The first fix guessed which scripts the owner lacked. It missed one that met a planned move, forgot one whose `EXEC` answered nil, and caused [B1322](B1322-move-brings-a-flushed-script-back.md).

One limit of 1 MiB was rejected. A read-only program that builds a new text for each `EVAL` would then hold that much of its tenant's share on every connection. Giving 1 MiB only to connections that use hashes or have few scripts caused [B1491](B1491-idle-connections-filled-the-share.md), and was undone.
