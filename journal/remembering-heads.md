# What a host remembers is never lost quietly

## The problem

Eight bugs had one cause: `heads` could be unread, damaged or unwritten, and the code went on as if it were empty or saved (B1960, B1962, B1963, B3035 to B3039). Callers had to remember to ask whether it was unread.

Nothing here was timed. The options were weighed on paper, but for the chosen ones.

## Asking

`Seen` answers no question itself. A caller takes `at_least()`, whose answers prove only that something was seen, or `whole()`, which fails while a file is unread.
A flag on each answer was the other option. It would have changed ten return types to say one thing, and a flag is as easily dropped as a call is forgotten.

`Earlier` has the rules for files, with no I/O: an unread file is renamed before its name is used again, and goes only after a fresh one has all that it held.

## Telling damage from a torn tail

A power cut can leave any part of what was written since the last sync, with good entries after a hole. That must need no operator.

| Option | Verdict |
|---|---|
| A bad entry before a good one is damage | A power cut leaves that |
| A bad entry before two memos, since each sync follows one | It misses the last two syncs, where a suspension is most likely to be |
| Append a mark after each sync | A zeroed or missing last block takes the mark with it |
| A hash of the synced bytes, in a header | Two processes on one disk can share `heads.new` for a moment, and would leave a wrong hash |
| The synced length, in a header, in two places that take turns | Chosen. Each entry has its MAC already |

The two **seals** are entries that 0.9.0 skips, so they need no level, and a host can go back to that release. They cost a write of 42 bytes after each sync, which the next sync makes durable.
A seal is under the host's own key and its ledger's id. So a stranger's file is not called damaged.

It was wrongly guessed that those MACs made a shared `heads.new` harmless. [They did not](bugs/B3281-a-reload-damaged-heads.md), so each process now has its own.

The first draft judged a file with no good seal by its first entry. Zeros from the middle of the first seal on passed that, as the seal still parsed. It is now judged by its first entry that is no seal.

## Voids

"No effect" must stay true whichever holders a reinstatement does without.

| The answer is certain once | Verdict |
|---|---|
| Any two holders have the void | A third may offer the commit alone (B3042) |
| As before, but a tail is kept only if two holders have it | An acknowledged write may have one copy left |
| All holders have it | With one host down, every failed write of its tenants is `UNKNOWN` |
| Two holders have it, and all that may have the commit | Chosen |

A holder must also not have offered the commit already (B2680). Naming the generation in the request would have needed another service. The answer names what was shown instead: its first two variants have the bytes of the old `bool`.

A holder that cannot hear the others may still presume a lost head from a void commit, and so have a tenant refused. Waiting for them would hide a real loss while they are dead. The commit is not revived.
