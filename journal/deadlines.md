# Deadlines: a bound between dating a write and deciding it

## The problem

The ledger's time kept a host from making anything expire early. It did not keep a host from making things late. Each fault had the same
shape: something was dated at one moment and decided at a later one, and the host chose the gap.

- A lifetime is [stored with a ticket](expiry.md), and its start half a second later. A successor that found the ticket used the time of the last
  anchor before its own fence. Kill each generation within half a second, and every one restarts the lifetime.
- The starts wait in a list of 2,048, and one that is forgotten takes the next. With the enclave's monotonic clock 200 times slow, the
  sweeper slept while other writes pushed the list along. A key set for 10 s lasted more than 29 s.
- A write whose signature had been judged could lie in a frozen enclave, and land at any later time.

No time-out in the enclave helps, since the host runs its clock. Only the ledger can refuse to be late.

## The mechanism

A transaction that assumes a time gives its commit a deadline 8 s later (d7bfb25). The anchor carries the earliest deadline of its
commits, and the replicated state compares that with the time in the log entry.

| Choice | Instead of | Why |
|---|---|---|
| The deadline travels beside the record | Inside the signed record | The link ends in the enclave, so the host cannot change it. The chain's format and audits stay as they are |
| Only dated anchors have one | Every anchor | Plain writes would gain a way to fail, and could never be published without the leader, which alone has the time |
| The slot's holder is looked at first | The deadline first | A resend of an anchor that had landed would be called late, and its writes reported as not applied |
| 8 s | About 100 ms, so that the date could be the start itself | A missed deadline ends the generation. The window must hold the 5 s that a generation waits for the ledger, and the age of the date |
| The age of the time last heard is counted from the question | From the answer | After a pause, the enclave reads old answers from its socket, which would pass for new |

A rejection usually proves nothing, since an earlier send may have landed or may yet. This one does: the slot was free when it was judged, and the
state's time never goes back. So the writes get `TRYAGAIN` and not `UNKNOWN`.

## What it did for lifetimes

The ticket now also stores its commit's deadline, and no lifetime starts later than that (833ed35). With the slowed clock the 10 s key lasted
17.9 s. Through 20 s of kills, about 220 of them with 500 writes between each two, a 2 s key had been found to the end, and was now last found at
9.9 s. A write that lets a key outlive its time, such as `PERSIST`, is dated too.

The hope was to delete the tickets, and it was wrong. The date is too early to start from, and the deadline is 8 s too late for a healthy
fleet. The time of the predecessor's last anchor stays too: without it, an ordinary move would add 8 s to each lifetime of its last half second.

Reading the sweeper showed a sibling with no hostile host in it. A long sweep did not take up new tickets until it ended, so a busy tenant's
starts could be forgotten. One try with a million expired keys did not reproduce that. The sweep now takes them up at each step.

## The price of `SET ... EX`

The aim was two thirds of the rate of a plain `SET`. It was missed. 200 clients with 4 requests each wrote 200 B to 100,000 keys of one tenant,
with a local ledger. These are two runs each, on a machine so busy that only the processor time says much.

| | Entries for an overwrite | Enclave's µs a write | Thousands a second |
|---|---|---|---|
| Plain `SET` | 1 | 10 to 11 | 63 to 197 |
| Ticket, before | 7 | 28 and 35 | 36 and 52 |
| Ticket with its latest start | 7 | 32 and 36 | 40 and 52 |
| Ask for the time first, and store the deadline at once | 4 | 24 and 26 | 29 and 44 |

The last row was one line, which made every such `SET` wait for the time. It has no second write and no scan by the sweeper, so it is the most that a
cheaper ticket could save: a quarter. It still costs over twice a plain `SET`, and adds a round trip, so the ticket stays. The profile is flat. Its
largest part, at most 15%, is putting recent entries in key order for the sweeper's scans. Reaching the aim needs fewer entries: the expiry beside
the value, and a listing that stays where it is when a deadline moves later.

### A second try, with `HSET`

The aim was missed again, for both. These are thousands a second on a busy machine, where a plain `SET` had risen to between 236 and 295.

| Change | `SET ... EX` | `HSET` |
|---|---|---|
| Sort only the space that the sweeper scans; keep a hash's header when its count is the same; keep the lock through the lookups of a certain write | 26 to 34, and 52 to 38 µs | 43 to 43 |
| One thread of the process spins for a region's lock before it sleeps, measured later, at another load | 46 to 44 | 60, 63, 66, 63 to 99, 99, 119, 85 |

The guess that `HSET` was slow for its second entry was wrong: removing that changed nothing. Its rate was 52 to 54 with two, three or eight threads, though the
lock was held for under 40% of the time. Every waiter had gone to sleep, and the lock lay idle while each was woken. A plain `SET` holds it too briefly for that.

On an idle machine of 32 cores, `scripts/bench-records upkeep` gave these medians of three runs of 500,000 writes. They include all other work since that release.

| Thousands a second, and the enclave's µs a write | `SET` | `SET ... EX` | `HSET` |
|---|---|---|---|
| c053320 | 180, 20 | 32, 76 | 52, 51 |
| Now | 198, 19 | 55, 43 | 86, 34 |

That is 28% and 43% of a plain `SET`, where the same runs gave 18% and 29% before.

What is left is that these writes look things up under the tenant's lock and a plain `SET` does not. Two thirds of its rate leaves about 5 µs a write there. So fewer
entries alone will not do: lookups must run outside the lock, with the keys that were read checked when the write is applied. That was not built, and nor was the new
stored form, whose lazy listing would also break the count below.

## Counting without deleting

`DBSIZE` deleted up to 4,096 due keys and counted the rest. Deleting them all first would take most of a minute for a few million.

| Option | Fault |
|---|---|
| Scan the due keys in the command's transaction | Holds the tenant for the whole scan, at every call, and fails past a transaction's limits |
| Store a count and a cursor in the region | A read that writes, and so can meet the quota or a full disk |
| Keep that count in memory, and correct it as each transaction is applied | Kept. Each generation passes over a key once, in steps of 4,096 |

Just after two million keys had expired, the first `DBSIZE` answered 0 in 0.48 s, and the next in 1 ms. Another client's slowest `GET` meanwhile took
8 ms (one run, busy machine).

This reports a key gone without deleting it, which [an earlier design](expiry.md#finding-a-key-gone) showed to be unsafe: a `PERSIST` that read an earlier time
could be applied afterwards. So a count leaves its time in the region's memory, where every later transaction sees it, and one under way starts over.
