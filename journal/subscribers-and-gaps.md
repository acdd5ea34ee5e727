# Subscribers and gaps

## The problem

On Valkey, a subscriber whose connection stays open has missed nothing, and libraries rely on that. Here a connection outlasts its runner, and each way
of changing runners could lose messages: B851 to B854, and B856.

## The decision

A subscription goes on only with proof that nothing is missing. Without proof the client is closed.

- **At the same owner, a locker.** A runner that leaves keeps its subscriber for 15 s. The mailbox goes on filling, so nothing has to be replayed.
- **At the next owner, a bookmark.** A runner that has sent every message of a drained generation says so. The next owner replays its own first messages
  only if its first generation is the very next one.
- **A route that breaks has no proof,** since nobody knows what was on its way.

A move makes several fences in quick succession. So a planned change waits up to 2 s for the subscribers in lockers.

## What was rejected

- **Storing messages.** It would close nobody, but each `PUBLISH` would cost a commit and quota.
- **Numbering messages, and a log at each owner.** A client could then outlast a broken link. But every owner would keep its last messages all the
  time, and a dead owner's would still be lost.
- **Delivering the new owner's messages until the close.** A client would act on what came after a gap before it knew of the gap.
