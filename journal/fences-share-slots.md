# Why fences share the anchors' slots

## The problem

A successor must start from everything that its predecessor acknowledged, and the predecessor must acknowledge nothing
after that. The host can stall either of them between any two steps, for as long as it likes.

## The options

**A fence beside the chain.** The ledger keeps the newest generation's number next to the head. A booting enclave reads
the head, verifies that version, and raises the number. Anchors of older generations are rejected from then on. This is
the usual fencing token. It has a real attraction: a fence never competes with anchors, so it gets in however busy the
owner is.

**A fence in the chain.** The fence takes the next slot, names the head's hash and repeats the head's version. If an
anchor got in first, the fence is rejected and the boot verifies again.

Both are in `checks/model`, on the real `Head`. The first is the planted bug `FenceIgnoresHead`, which admits a fence on
its generation alone. The search finds this:

```text
old: write, seal, sync, send the anchor of v1
new: read the head (v0), verify it, send the fence of generation 2 at v0
ledger: the anchor lands. Generation 1 is still the newest, so it is published
old: learns that, and acknowledges the write
ledger: the fence lands. Generation 2 starts from v0, and the write is gone
```

Reading the head and fencing are two steps, and the old generation published between them. With shared slots the same
schedule rejects the fence, and no schedule within the model's bounds loses a write (see [its runs](earlier-runs.md#the-models)).

Fencing first and reading the head afterwards closes that gap, and opens another: a stale clone evicts a healthy owner
before it finds that its own disk is useless. That order was rejected by reasoning, and was not modelled.

## What it costs

A fence from outside finds no gap in a busy chain, since the head moves during every round trip. That is welcome
against a clone, and unwelcome for a move. So a move goes through the owner, which drains first, and an owner that will
not drain is barred from further anchors by the ledger.

## What the model showed besides

- Comparing generations by number was expected to give a stale read. The search found something worse first: the losing
  clone believed that it had won, took the winner's anchored segment for a stray, and deleted it.
- The model needs no crash step and no power cut. A crash is a stall that never ends, and "the head's version is synced"
  holds in every state. Leaving them out is what lets the tests search it in seconds.
