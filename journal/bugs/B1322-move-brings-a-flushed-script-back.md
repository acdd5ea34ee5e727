# B1322: a move brought a flushed script back

## Found by

The model that tested the clients.

## How it showed

One client loaded a script, another ran `SCRIPT FLUSH`, and the tenant moved. The first client's `EVALSHA` then ran the script.

## Cause

The first fix of B914 had a connection send all its scripts again to a new owner, since it could not tell which had been stored.

## Fix

The owner says when it has not stored a script, and the connection keeps only those.

## Test

`pytest tests/clients -k B1322`.

## Cost

A new message, at level 8. Until the upgrade is finished, a read-only client's scripts do not outlast a move, as in 0.7.0.

## What failed

Storing a count of flushes would let a flush reach the scripts that connections keep. It was not built: it needs a new stored format and two messages.

## Still open

The model that tried to break the last fix sent a stored script as `EVAL` in a transaction whose `WATCH` broke. After `SCRIPT FLUSH`, that connection's `EVALSHA` ran it and stored it again, which 0.7.0 did not. `exec` calls it unstored without looking. This has no test yet.
