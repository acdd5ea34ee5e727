# B1040: `BLPOP` could panic if its list went between two looks

## Found by

A model that read the code, for the list of known bugs.

## How it showed

By reading only. It has not been shown on real nodes.

## Cause

`bpop` found a list with elements, opened it again, and took its first element for granted. The list could expire in between, by a route of [B818](B818-a-key-expired-in-the-transaction-that-set-it.md). A dry run, which holds no lock, could also see another client empty it.

## Fix

No key expires within a transaction now. `bpop` and `LMOVE` also take a missing element for nil, which only a dry run can meet.

## Test

`a_start_that_is_learned_amid_a_transaction_expires_no_key_there` covers the expiry. No test reaches the dry run's gap, which lies within one command.

## Cost

None.
