# B1423: a slow move gave relayed writers `UNKNOWN`

## Found by

The model that tested clients. Release 0.7.0 has the fault too.

## How it showed

With syncs of 0.3 s on every host, 6 of 15 moves gave a relayed `INCR` the error `UNKNOWN`, though each move succeeded.

## Cause

A relay reads the tenant's head once an answer is 300 ms late. If that named another owner, it cut its tunnels at once. But the old owner hears of its heir after the ledger does, and only then says which requests it has not run.

## Fix

A former owner that the ledger still hears has 2 s for that (`check` in `enclave/src/tunnel.rs`). One that has gone silent is cut off at once, as before.

## Test

`a_relay_waits_a_while_for_the_last_word_of_an_owner_that_has_handed_over` in `checks/sim/tests/stock.rs` holds the heir's answer back. The case that found it failed 3 moves of 15 just before the fix, and none of 15 after.

## Cost

If an owner is replaced while the ledger hears it and a relay does not, that relay's clients wait 2 s longer. A move whose old owner is later than that, or is silent for 300 ms just then, still gives a true `UNKNOWN`.
