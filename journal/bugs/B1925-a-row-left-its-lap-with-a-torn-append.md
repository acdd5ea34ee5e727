# B1925: a row left its lap with an append that was torn

## Found by

The model that read [B1924](B1924-a-frame-outlasted-the-rows-that-it-relied-on.md)'s fix. Release 0.8.0 has the same rule.

## How it showed

It was seen on the store's own files in a test, and not on a fleet. A tenant's newer anchor is in an append that a power cut loses, and the next append is kept. The loss of the old lap, which alone had that tenant's row, then passed unnoticed.

## Cause

A row counts as the new lap's as soon as a newer anchor is heard, so it is not carried over. B1924's fix waited only for appends that carry rows.

## Fix

A frame names the lap before until every append that can have brought a row over is durable. The next lap begins only once a frame that does not name it is durable too, so no whole frame names a lap that is being written over.

## Test

`damage_is_noticed_though_a_power_cut_has_kept_an_append_and_lost_the_one_before` in the ledger's store, which fails without the fix. It also asserts that none of those power cuts passes for damage.

## Cost

A lap is a few appends longer if they overlap. No append waits.

## What failed

The test at first passed without the fix, since its tenants had no rows in the table, and such rows are always carried. The first fix made every lap one append longer, even with no overlap, and so broke a test's bound on the files' size.
