# B3420: `archive recover --at` gave a deleted customer's data to the name's next one

## Found by

A model, testing the fix of B3222.

## How it showed

A tenant was deleted, and the archive noted it. A stranger signed up under the name, and the fleet was lost before the next round. `archive recover --at`, with a time before the deletion, exited 0 and did not mention the name. Its secret opened the deleted customer's data.

## Cause

The command took any tenant that was deleted after `--at`, unless the archive knew a successor. But the note is what frees the name, so a noted deletion is just the case in which an unknown successor may exist.

## Fix

If a name's last tenant in the archive is deleted, the command leaves the name out and says so, whatever `--at` is. `tenant recover` needs `--id` for a deleted tenant whose chain this ledger lacks. In its own fleet the tombstone shows that nobody has had the name since.

Leaving out every tenant with a note would have been shorter. But a recovered tenant's source is noted as deleted too, so `--at` could then never reach back past an earlier recovery (B1075). Naming the tenant in a warning would have left the secret in the file that is handed out.

## Test

`pytest tests/clients -k B3420`.

## Cost

To undo a mistaken deletion in a lost fleet takes one more command for each tenant.
