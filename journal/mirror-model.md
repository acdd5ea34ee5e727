# Model-checking mirrors, healing, failover and moves

## The problem

The rules for mirrors were written by reasoning alone. They promise that with copies on several hosts, one disk lost at
a time loses nothing and refuses nobody. `checks/model/src/mirrors.rs` checks that. A version is a set of segments, each
host has a readable set and a synced set, and any host may take over at any moment.

The first model gave every host its own claim, and made syncing and reporting separate steps. It did not finish in a
minute on four threads. One claim at a time loses no behaviour that matters, as a rival only makes the claimed head
stale. Neither does reporting as part of the sync, as a byte that is synced and not yet reported can only help.

## Three gaps in the first rules

Each was written into the model as a variant, failed, and was reported while the mirror code was being written.

| The first rule | The counterexample | The rule now |
|---|---|---|
| A host that sees a head without its name drops its copy | It decides to drop. An owner then adds it again, finds it whole, and lets the former holder go. It acts on its old decision, and one lost disk takes the last copy | An owner's link either cancels the decision or waits for the removal before it compares |
| A takeover opens the anchored version, as any boot does | The new owner's bytes had only been received. The former holder is let go, a mirror's disk is lost, and the only copy is in a page cache | Sync, and check for gaps, before the fence |
| If no holder has the version, refuse | The owner was alive, anchored a cleaning commit and released the old segments while the claimant was asking for them | Read the head again, and refuse only if it has not moved |

Former holders, and comparing synced bytes rather than lengths, were confirmed as necessary.

## Wrong guesses

- **"A mirror that has only the newest commit will lose data."** With one lost disk it does not: each commit is on the
  owner and on some mirror, and healing pools what the holders have. The search found nothing in 471,157 states. The rule
  that a mirror counts only when it is whole stays, since it is what makes a failover need one surviving host and not all.
- **"A report from before a mirror's restart must not count."** In the model it makes no difference, because a mirror
  that loses its disk after reporting is itself the one allowed loss. The code still compares again, to find that loss.
- **What "one disk at a time" means.** The first definition allowed a second loss once every current holder had the
  bytes. With two copies and two losses the search broke it: a host had the bytes, had already decided to drop them, and
  no owner had linked to it yet. A repair is finished when the owner has found the copy whole, which is also when
  `status` counts it. The definition changed, and the rules did not.
