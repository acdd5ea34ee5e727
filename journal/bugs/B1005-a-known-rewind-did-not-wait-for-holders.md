# B1005: a host that knew of a rewind did not wait for the holders

## Found by

The model that tried to break the fix of B801.

## How it showed

A mirror missed the last writes, the ledger went back across a power cut, and that mirror started first. It logged the rewind, and served the old version. An emptied owner beside a slow mirror did the same.

## Cause

The look at the stamps left silent holders out, and slow ones 0.1 s after any answer, even an emptied disk's.

## Fix

The look ends early only once holders with copies have answered for every write. If too few do, and the ledger lacks a milestone that one of them has saved, the chain becomes unchecked.

A host that has no such milestone still serves, as it must after a plain power cut. A holder that returns later then refuses the tenant: see B1007.

## Test

`pytest tests/clients -k B1005`.

## Cost

For a day after a host has found a rewind, a tenant with two silent holders waits for every host, or for `reinstate --without`. A first boot waits up to 20 s for a holder that runs, if it needs that answer.
