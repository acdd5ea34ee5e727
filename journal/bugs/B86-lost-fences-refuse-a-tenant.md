# B86: A lost file of fences refused a healthy tenant

## Found by

Reading the manual.

## How it showed

A file of fences is lost on every replica. A host that has missed more than four of a tenant's fences then refuses it.

## Cause

The host cannot prove that the ledger's head descends from the one that it saw, and a missing file must not excuse a rewind.

## Fix

The host borrows the proof from the tenant's other holders, as in [B55](B55-rewind-past-expired-fences.md).

## Test

`pytest tests/clients -k B86`. With no other holder, it asserts the refusal, and that it ends by itself when they are back.

Two stories in `checks/sim/tests/stories/rewound_ledger.rs` expected this very refusal. They now cut the host off from the other holders, and expect it still.

## Cost

As for B55.

## What failed

The tenant is still refused while no other holder answers, or if the host has missed more than 128 generations. With no proof, that is the safe answer.

That is a limit, which [the runbook](../../docs/operators.md#locked-history-is-lost) states. Taking the ledger's word when every replica says that the file is lost would end it. But hosts can delete files, so they could then hide any rewind that way.
