# B194: a host forgot a fence that it had signed for another

## Found by

The model that tested the operator's tools a third time.

## How it showed

With a tenant's only holder down, another host signed its deletion or new secret. The ledger went back, and with every host up the old tenant was served and nothing was reported. 0.4.0 does the same.

## Cause

Only a fence that began a generation here was noted as seen. Three places appended fences.

## Fix

One function appends every fence, and notes each that is published.

## Test

`test_a_host_remembers_a_fence_that_it_signs_for_another`, in `tests/clients/test_ledger_rewinds.py`.

## Cost

A signer keeps one more head, and checks it with its others.

## What failed

The test first expected `reinstate --yes` to end the refusal. The owner has booted on the old ledger by then, so there are two secrets, and the operator must choose.
