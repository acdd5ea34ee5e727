# Eras: ending a dispute with a ledger that has gone back

This follows [rewound-ledger](rewound-ledger.md), and replaces its way out.

## The problem

`reinstate` in 0.3.0 lost acknowledged writes in four ways, and three of them have one cause. It took a head's generation and slot for
its age. On an old ledger a host raises both just by booting. So "two generations past a head means that the operator has dealt with it"
was true after any two boots, and "keep the highest" rolled a tenant back from version 22 to 1. The rest came from leaving things
to the hosts: the order named only a tenant, the host supplied the head from its memory, and nobody read the result back.

## What was built

- **A fence names its ancestors**, so descent is proved and not guessed from numbers.
- **An era**, which only a reinstatement raises, says that the operator has chosen. A lost head of an earlier era is only reported.
- **A host keeps every branch** that it has seen published, by tenant id. It used to keep one head, and drop it when shown another.
- **The order is a compare-and-set.** It carries the chosen head and the ledger's expected one, and any enclave can sign it.

## Proving descent

These were weighed by their sizes. Only the last was built.

| Option | Why not |
|---|---|
| Holders keep whole fences | A fence named only the record before it, so two fences could not be linked without the anchor between them. A holder that was away has gaps |
| Always read the ledger's history | A host back from a failover would read it for each of its 400 tenants before it could mirror. It says nothing of a lost branch |
| Each fence names 64 ancestors | About 2.3 KB more in every head that is listed, saved or shown, and a rewind can still be longer |
| **Each fence names 4, holders gather 128, and the history fills gaps** | A fence grows by 36 to 45 bytes for each. One type serves all three sources, and `audit` too |

Anchors keep their format and their 203 bytes. Noting one is still a comparison and an assignment under one lock.

Where the fences in between have expired, nothing can be proved, and the host takes the ledger's word. Refusing
would turn an honest ledger's retention into an outage. A file that is lost [is no such excuse](review-of-the-loop-and-the-tick.md#four-findings-and-their-fixes).

## The model

`checks/model/src/eras.rs` has one name, two tenants, two hosts and a ledger that can be swapped with a saved one. Each rule of 0.3.0 is a
flaw that can be put back. Descent is taken as provable there, and segments are left out.

| Flaw | Shortest counterexample |
|---|---|
| Two generations settle a head | 10 steps: write, rewind, the owner forgets, and boots twice |
| The host supplies the head | 7: the host forgets between the survey and the order |
| Numbers choose | 10: a branch that has only booted outranks one with a write |
| A living namesake wins | 9: delete, create, write, rewind, reinstate |
| A check only after an outage | 5: a quick rewind |
| Only the creator is asked about a name | 5 |
| No expected head (a first guess) | 9: a forgetful owner writes between the survey and the order |
| A default despite a silent holder (a first guess) | 5 |
| The era after the ledger's (a first guess) | 8: a second rewind undoes the first reinstatement |

The design has no counterexample in the tests' three searches, of 150,278 to 760,099 states, nor in one of 46,121,422. A search with two
rewinds, two writes and two forgettings was not finished.

The model's first run refuted the design as first written down. A mirror that hears of a head after its own check, on the branch that it
already knows, has no reason to check again. What closes that is the owner's comparison at its first boot, so that stays.

## The random test

`checks/sim/tests/stories/rewinds_at_random.rs` runs the product on four hosts, with two rewinds a seed. Each old fault was put back into
the new code, one at a time, to see that the test finds it. The first seven ran before the test learnt to bring the right ledger back.

| Fault put back | Seeds of 40 that fail |
|---|---:|
| Two generations settle a head | 10 |
| Numbers choose | 10 |
| A host that has forgotten answers "done" | 11 |
| No check when the replicas restart | 6 |
| `tenant create` asks no other host | 11 |
| A host with no copy is not told | 27 |
| `audit` takes a reinstatement for a restore | 29 |
| A tombstone is forgotten when its name is used again | 18 of 39 |

With none put back, all of 300 seeds pass. It found one fault in the new code: the survey took a host for silent when an old link to it broke.
Lifetimes are left to a test of the ledger's state. The test on a real fleet passes without that fix, because a replica that
replays its log now dates those anchors by the present.

On a real fleet of 4 hosts and 120 tenants, the ledger was put back three times under 12 writers, with host restarts and a deleted
`heads` file. `reinstate --yes` took its default for every tenant each time. None of 17,552 acknowledged writes was lost or read stale, and all
246 receipts that were audited descended.

## Choices that differ from the first design

- **A branch that only booted needs no choice.** Strict descent would ask the operator about every tenant of an owner that had
  restarted on an old disk. The default covers such a branch if it has no anchor or restore since the fork, and the same secret and quota.
- **Hosts check when any link to a replica opens**, not when the starts change. Starts come only with witnesses' answers, which an idle
  host may not get, and no replica restarts without breaking its links. One listing covers a host's own tenants.
- **No tenant is deleted to free a name.** A lost tenant comes back over a living one only if a host shows that one's tombstone. So
  hosts keep the last 8 tombstones of a name.
- **A host that finds a loss tells the others**, each second while it lasts. Asking the fleet at each unknown name would have let a
  stranger start 300 calls.
- **A host that has just started asks the others, once.** It has heard no alarm yet, and answered `WRONGPASS` for about a second. Now the first
  unknown name in its first 5 s has it ask every host what is missing, and each answers when its own check has ended. The client waits for that, and gets `TRYAGAIN` after 4 s.
  A new leader's list of hosts is still growing, so it also waits out that leader's grace for silent hosts, which is up to 3 s. With a wait of only 1 s, a new fleet
  answered a mistyped name with `TRYAGAIN`.
  Saying `TRYAGAIN` for all of those 5 s would blur every mistyped name, and asking at each start would cost a fleet's restart 90,000 links.
  A holder that is down, or has yet to reach the ledger, can tell no host, new or old.
- **`--without HOST`.** Otherwise one dead host would cost a choice for each of its tenants.

## What it costs

An owner that booted on the old ledger has published a fence that the right ledger lacks. Putting the right one back then no longer ends the
refusal by itself, and `reinstate --yes` must follow. Fences of 0.3.0 name no ancestors, so a rewind across more than one of them has no default.
