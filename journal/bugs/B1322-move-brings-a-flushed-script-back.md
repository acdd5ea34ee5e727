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

That left the scripts that truly cannot be stored, such as a read-only client's. From level 9 the tenant stores a count of its flushes. The owner tells it with each script that it has not stored, and the connection sends it back with the text.
An owner that has a higher count ignores the text. The texts in the owner's own memory bear the count too.

## Test

`pytest tests/clients -k B1322`.

## Cost

One stored number, and three more frames. A tenant's first flush may take it 9 bytes past its quota, since a full quota is one reason why scripts are not stored. Every flush is now a write. An `EXEC` that does not run is a write if it brings a new script. So its `EXECABORT` waits for the owner.

## What failed

Only looking whether each script is stored was rejected. The message is about a whole batch, so one new script would have kept all the others.

Giving a script whose request failed the last count that its connection had heard was rejected. That count can be old, or missing, so a script that was sent after a flush would get `NOSCRIPT`, which is [B914](B914-noscript-for-ever.md) again.

## What is left

Such a script has no count, since no owner has answered for it. Its connection's first `EVALSHA` loads it, as if the failed request had been sent again just then. A flush before that leaves it, and one after it ends it. The manual says so.
