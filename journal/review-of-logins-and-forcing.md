# A review of logins, forcing and the harnesses

A model that had written none of these changes read them for lost writes and wrong answers. Whatever names no test below was judged by reading alone.

## Logins

| Question | Answer |
|---|---|
| Is a relay's read of the head fresh? | Yes. It begins inside the search, and nothing caches it. A mirror's own head or a named heir gives no assurance |
| Can a clone or a rewound owner pass for the generation that was read? | No. A generation is its number and its fence's hash, and it must be the one whose secret matched. `stories/logins.rs` tests a replaced owner |
| Can a rotated secret or a deleted tenant get in? | No. Each is a fence, so the read finds another generation or a tombstone. A wrong secret's verdict still waits at the gate |
| Does a read of the head say all that a confirmation does? | **Not quite:** it does not say that the generation is barred. An ordinary bar changes no secret. But a forced ledger bars a generation whose successor may be lost. If that was a rotation, and the old owner is cut off from the ledger and its mirrors, the old secret gets `OK` and nothing more. [B595](bugs/B595-an-old-owner-took-an-old-secret.md) later closed that |
| What does a login that is handed on get from a stale heir? | Only what an old session gets from an owner that has gone stale, since the same gate is in the way. It answers no `AUTH` and settles no doubt, and none can arise during a search. `stories/logins.rs` tests a right and a wrong secret |
| Can a pipeline that goes on behind a read of a rider return an undone value? | No. The read's reply still waits at the gate, and fails with the write. A read is run again only while nothing later has run |

Neither change to logins has a model yet.

## The harnesses

| Change | As strict as before? |
|---|---|
| `calm()` waits for stopping replicas | Yes, and it now fails if one never exits. It changes no fault and no check |
| A receipt inside a kept, unbroken line passes | Yes. It needs the same fence, and a version no later than the kept one. A generation has one line of commits. No test showed the new branch refusing anything, and `known_bad.rs` now does |
| The hostile host judges receipts before a loss, and drops those of fences made around it | Yes for every older fault, since only `force` calls this. Receipts of anchors around the loss are still judged afterwards |
| It counts `FENCED` and `TRYAGAIN` around the loss as `UNKNOWN` | The same. No acknowledged write or read is excused. It is looser than it need be, since it covers every tenant, where the simulator covers only those whose commits were kept |
| The simulator's `force_the_ledger` drops all earlier receipts | It is new, so nothing became looser. Those runs judge writes and reads, and only the stories and the hostile host judge receipts across a loss |
| Early programs delete their logs before the disks are weighed | Yes. The logs are judged first, and a deletion that fails leaves more to weigh |
| `large_riders_fill_a_tick…` first fills the mean | Yes, for a host under steady load. A quiet host's limit was doubled on purpose, and a new test pins that |
| `test_many_tenants_share_few_sandboxes…` | Stricter: it counts every sandbox that it sees, and not only the last ones |
| `a_change_applied_twice_is_caught` provokes its resends | Yes: the same programs, judge and symptoms, on every seed and with a clean control. It no longer shows that a random storm can catch that bug |
| `apps.py` mounts its image in a namespace of its own | Yes. Every node and load starts after that, so all still use the image |

## What a forced ledger could still lose

**A forgotten move** was silent, and is closed: [B480](bugs/B480-a-forgotten-move-lost-a-write.md).

**A paused clone** stays. It needs a mirror that has answered the check and not yet learned the new fence. The clone then tells that mirror of its anchor, and the tenant is refused, so the loss is silent only if the host stops that too.
A holder could promise to count no more for a generation that it has answered about. But a host that pauses a clone of the owner can pause one of a mirror, which has promised nothing. Only a question to the ledger after the commit is durable
closes it, and that is the round trip that riding saves. That verdict was too quick: [B593](bugs/B593-a-paused-owner-outlasted-the-ledger.md) later closed it for one hostile holder.

**The case left in [excusing](excusing.md)** stays. It needs a ledger that has gone back, a disk of the abandoned history in the same group, and a replica that has had no entry since the first start after that. Such a log cannot be told from an empty one.
Counting only logs that reach past the fork would keep an empty replacement from ever learning of an excuse. It lies within what the manual puts out of scope.

## Locks at the gate

The fix of B321 held. A closed file is found before its barrier begins, and let go only after that has ended. Its two gaps are stated already: a descriptor that is in flight between processes, and locks to read with `fcntl`.
