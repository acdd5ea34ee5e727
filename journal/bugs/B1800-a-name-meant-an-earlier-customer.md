# B1800: a name that was used again meant an earlier customer

This is the half of B1800 about the archive. [The other](B1800-a-last-bill-vanished.md) is about bills.

## Found by

A model that used Keelbox as a hosting service would.

## How it showed

A deleted customer's name went to a new one, who asked for its data as of a time before its first point. `tenant recover --at` gave it the earlier customer's data, with status 0. `archive forget` erased both customers' points.

## Cause

With `--at`, all the points of a name counted as one history. [B1644](B1644-a-recovery-gave-the-names-earlier-tenant.md)'s check was waived by `--at`, which was taken to say whose point was meant. It says only when.

## Fix

`Namesakes` lists a name's tenants, from the archive and the ledger. A recovery takes the last, or fails and lists the ids. `forget` fails if there are several. Both take `--id`.

`archive recover --at` had the same fault: it gave the name, and so the new secret, to whoever had it at that time, with a warning. It now fails for that name, unless the later tenants were themselves recovered from that one.

## Test

`pytest tests/clients -k B1800`.

## Cost

A tenant that was recovered under its old name counts as another, so going back to before that recovery needs `--id`. `archive recover` tells such a successor by the numbers of its creation, which its first point no longer shows if it had moved or failed over by then. That name then needs `tenant recover --id` too.

Without `--config`, `forget` knows only the tenants in the archive.
