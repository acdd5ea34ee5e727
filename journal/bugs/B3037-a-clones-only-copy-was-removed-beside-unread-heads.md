# B3037: a clone's only copy was removed beside unread heads

## Found by

A model, testing the archive.

## How it showed

With one copy, a clone was created and read. The ledger went back to a moment amid the copy, and the host started with `heads` unreadable. About 20 s later it removed the clone's files.

## Cause

The host took "no head of this tenant" for proof that it had never lived, and did not ask whether its heads were unread. Nothing made a caller ask.

## Fix

A caller now [chooses](../remembering-heads.md) between what is known at least and the whole, which can fail. Three more removals rested on an absent head, and need the whole too: of a draft on its builder's word, of a build from level 8, and of a restore's segments.

## Test

`a_mirror_keeps_a_builds_files_while_it_cannot_read_its_heads`, in `checks/sim/tests/stories/builds.rs`. The other three have no test of their own.

## Cost

While a host has an unread file, it keeps what abandoned clones and restores have left.
