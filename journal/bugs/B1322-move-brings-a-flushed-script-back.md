# B1322: a move brought a flushed script back

## Found by

The model that tested the clients.

## How it showed

One client loaded a script, another ran `SCRIPT FLUSH`, and the tenant moved. The first client's `EVALSHA` then ran the script.

## Cause

The first fix of B914 had a connection send all its scripts again to a new owner, since it could not tell which had been stored.

## Fix

The owner says when it has not stored a script, and the connection keeps only those.

The model that tried to break that sent a stored script as `EVAL` in a transaction whose `WATCH` broke. `exec` called it unstored without looking, so it outlasted a flush, which in 0.7.0 it did not. The owner now stores the scripts of a transaction that does not run, so the connection has no need to keep them.

A transaction with a malformed command reached no owner at all. Its scripts now go there alone, as a read-only transaction whose `WATCH` is broken.

## Test

`pytest tests/clients -k B1322`.

## Cost

A new message, at level 8. Until the upgrade is finished, a read-only client's scripts do not outlast a move, as in 0.7.0. An `EXEC` that does not run is a write if it brings a new script. So its `EXECABORT` waits for the owner.

## What failed

Storing a count of flushes would let a flush reach the scripts that connections keep. It was not built: it needs a new stored format and two messages.

Only looking whether each script is stored was rejected. The message is about a whole batch, so one new script would have kept all the others.

## Still open

A connection keeps a read-only client's scripts, those of requests that failed in an outage, and all those of a batch in which one could not be stored. Another client's flush does not reach them.
`test_a_flush_reaches_a_read_only_clients_script` is expected to fail. Forgetting them would bring [B914](B914-noscript-for-ever.md) back, so this needs the count of flushes.
