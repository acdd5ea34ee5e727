# B315: `reinstate --yes` exited 0 with no host answering

## How it showed

With the ledger put back and every host down, the command named each silent host, found nothing to do, and exited 0. No tenant was served, and a script went on.

## Cause

A silent holder was an obstacle only to a dispute that some other host had reported. With no report there was no dispute, and so no obstacle.

## Fix

The command exits 3 while any host is silent that `--without` does not name. If tenants are named, only their holders count. With no names every host counts, since the ledger may
have lost a whole tenant, and then cannot say who holds it.

## Test

`test_reinstate_does_not_succeed_while_no_host_answers` in `tests/clients/test_ledger_rewinds.py`.
