# B1502: `audit` called a kept receipt given up

## Found by

The model that made the loosened checks strict again. The simulator had dropped every receipt when the ledger was forced.

## How it showed

The ledger is lost, and a reinstatement keeps the commits past the last head that anyone remembers. The ledger is then lost again, with that reinstatement.
`audit --receipt` said that the second reinstatement had given up a receipt for one of those commits, though its write was there.

## Cause

Only the first reinstatement's fence says which commits it kept. The second lists the generations before it by their last known slots, and the receipt's slot is past that. `audit` took this for proof of a loss.

## Fix

If the generation after the receipt's may have begun with a reinstatement whose fence is lost, the receipt is `UNPROVABLE`. Earlier receipts already got that answer.

## Test

`a_receipt_is_not_called_given_up_when_the_reinstatement_that_kept_it_is_lost` in the simulator's stories. It fails without the fix.

## Cost

A receipt that the lost reinstatement really gave up is `UNPROVABLE` too.
