# B593: an owner that was paused across the ledger's loss acknowledged a write that was then lost

## Found by

The model of forcing. The manual listed it as a limit.

## How it showed

The old ledger published a rider, and the host held its commit back from the mirrors. After `ledger force` they said that they had nothing past the head. The owner woke, a mirror synced the commit, and the client got `OK`. The next fence lacked that write.

## Cause

The owner had all that it needed from the ledger, and a mirror's answer to the check promised nothing.

## Fix

A mirror ends its owner's attachment before it answers. A later attachment counts for an earlier rider only once the ledger has confirmed the generation. [The design](../forcing.md#an-owner-that-outlasts-the-loss) has the options, and why nothing helps if two holders hide the write.

## Test

`an_owner_that_was_paused_across_the_loss_acknowledges_no_write_that_its_mirrors_have_denied`, which fails without either half, and three flaws in the model.
