# B135: the guide's deposit paid a numeric id twice

## Found by

The model that tested the core.

## How it showed

`deposit(1042, 100)` from the Node example, called twice, left a balance of 200.

## Cause

The stored id is text, and was compared with the number. The Python example did the same, though its annotation asked for text.

## Fix

Both compare the id as text.

## Test

`test_a_deposit_whose_id_is_a_number_counts_once`.

## Cost

None.

## What failed

Nothing.
