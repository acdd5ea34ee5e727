# B47: a used token passed for another backup

## Found by

The model that tested the operator's tools.

## How it showed

A restore of backup B with the token that had restored backup A exited 0, said that it was already done, and restored nothing.

## Cause

After a failure the command looked in the chain for a restore with that token. A fence does not say which backup it came from.

## Fix

A token's first 8 bytes are a mark of its backup, which the command checks before anything else. The fence must also lead to the present head, and only fences are read.

## Test

`test_a_used_token_does_not_pass_for_another_backup`.

## Cost

The proof of consent has 192 bits, where it had 256. A token of 0.4.0 is not valid.

## What failed

The request cannot be built again from the fence, since the anchor before it expires within an hour.
