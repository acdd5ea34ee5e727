# B3612: an owner that was cut off from the fleet kept its subscribers

## Found by

A model, testing the archive. Release 0.9.0 does the same.

## How it showed

An owner lost the ledger and the other hosts, but not its clients. A mirror took over. Subscribers at the old owner, or at `keelbox connect`, missed 146 acknowledged messages in 151 s, and stayed open until the cut ended. `PING` was answered.

## Cause

The owner asks the ledger every 2 s while it has subscribers or waiters, but acted only on an answer. A blocked pop waited for ever in the same way.

## Fix

An owner with no answer gives them up: subscribers are closed, and blocked commands are tried again.

| Option | Verdict |
|---|---|
| After a few seconds, always | Every short outage of the ledger would close every subscriber, though nobody can take over then |
| When the host calls itself cut off | Only the ledger can confirm that |
| **After 6 s if it hears no other host, and otherwise after 30 s** | Built. The second bounds every partial cut |

## Test

`pytest tests/clients -k B3612`.

## What is left

A blocked command that was sent straight to the cut-off host still waits, as that host can reach no successor. One through `keelbox connect` moves on.

## Cost

An outage of the ledger of over 30 s closes subscribers.
