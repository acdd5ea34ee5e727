# A million tenants: work follows the busy ones

## The problem

With a million tenants on 300 hosts, each host owns 3,333 and holds 10,000, of which a few percent have clients. Everything that looked at each tenant in turn had been sized for 133.
The default limit was 6,144 copies. An idle host took 0.18 cores. An heir began 1,667 takeovers in the same instant, so a tenant with clients waited for all the idle ones, and so did its neighbours.

The `million-*` cases of `scripts/bench` were written first. **Every time below is a hint:** the three hosts, the ledger and the load shared eight cores of a machine at a load of 70 to 90,
with the `quick` profile, 1,000 writes a second a host, and tenants of 20 KB. Each is one run. The changes landed together, so only the profiles say what each gains by itself.

| | Before | After |
|---|---|---|
| An idle host's cores | 0.177 | 0.044 |
| Its memory, MiB | 428 | 432 to 504 |
| A host's processor time from a cell's restart until all is whole, with the load's, s | 14.6 to 15.8 | 7.3 to 8.1, and 11.4 to 12.3 in a run at a load of 89 |
| Its `write` calls meanwhile | 67,000 to 71,000 | 25,000 to 47,000 |
| Requests that were answered with an error in that restart | 1,869 | 0 |
| The other tenants' p99 over 36 s with a kill and a return, ms | 390 and 400 | No second was over 167, and those before the kill had 81 |
| The killed host's busy tenants' longest outage, ms | Not kept | 709 |
| 120,000 tenants of one group are fenced; `status` | 4.1 s; 3.5 s | Not run again |

The runs in the first column, but for the idle one and the ledger's, ended in wrong answers that were the benchmark's own. A value names its tenant's place in `cluster.json`, and the case had cut that list down. It now uses `--tenants-of`.

On an idle machine, at the full 10,000 writes a second a host, one run of each case gave these. The build also had changes to the committer and the crew that were being timed.

| | Measured | Aim |
|---|---|---|
| A write's p50 / p99, ms, with 2.1 cores and 477 MiB a host | 35.5 / 43.5 | 40 |
| An idle tenant's first write with its login, p50 / p99 | 72.9 / 83.8 | 80 |
| A killed host's tenants' longest outage. Its idle tenants were all served after 4 s, and no other tenant's request failed | 495 | 500 |
| The others' worst second's p99: before, meanwhile, and from its return on | 45.5; 65.5; 97.2 | 40 |
| Its own tenants' from its return on | 134 | |

## Whether to put idle tenants to sleep

| Option | Verdict |
|---|---|
| An idle tenant has no generation, and boots at its first request | Not built. A fence is a third round trip to the ledger before the first write, so 80 ms is out of reach. Each waking would add a fence to the locked history. Nobody would compare or scrub a sleeping tenant's copies |
| One fence for all of a host's tenants | Not built. It changes the rules of the chain, and the ledger was not the limit: it fenced a group's share in 4 s |
| **Every tenant stays served, and each loop skips or paces the idle ones** | No rule changes. An idle copy takes 43 KiB, which 4 GiB can afford |

## An idle host

| What it did | Share of the profile | Now |
|---|---|---|
| Tended every shipment four times a second | About a fifth | A shipment that is level with its mirrors rests, and any event rouses it. Its time-outs then start afresh |
| Polled every tenant's generation twice a second, for the sweeper of keys | About 5% | A boot leaves its name in a set |
| Woke each tenant twice in 10 s, and looked at every mirrored file each 4 s | Most of the rest, as switches and look-ups of paths | A quiet copy gets one round for each 512 copies of the host. So a host of 399 is as it was |
| Swept S3 uploads one tenant at a time, each a round trip, for 100 s of every hour | Two fifths of what was left, with the next row | 16 at a time |
| Walked all generations for stalls ten times a second, **in the committer** | 9% of what was left | Only those that have had an event. The walk also ran under load, where every write waited for it |
| Scrubbed small copies every 7 minutes, and listed them each 4 s | 16% of what was left | Both follow the same rounds, up to the usual 45 minutes |

The first three took it from 0.177 cores to 0.07, and the others to 0.044. The price is that an idle copy's lost files are noticed in minutes, where it was seconds. Any one loss has all copies looked at,
so a disk that is rewound or emptied is still noticed as soon as before, by its busy tenants.

With 100 MB a tenant, the scrub adds its own tenth of a core. That is its [share](scrub-share.md), and a smaller one would make a round longer than a day.

## A failover

The planner's cohorts now also part tenants by whether they are **wanted**. A mirror knows that from the commits that it is sent. A relay that cannot reach an owner says so at once, where it did only on giving up.
Wanted tenants are taken as before. The idle ones go through a window, which the ledger's round trip clocks, so a slow machine takes longer and queues no more.

- A window of 32 everywhere failed the planner's own test, which gives 3,333 idle tenants 2 s. The window is there for clients, so a host that knows of none uses 256.
- With any window, the first heir outlasts the second's turn of 400 ms, and the two would race. The second now waits while it has idle tenants of its own to take, and for a time-out after.
- A takeover that spans many rounds gave each round's tenants another date for the lost mirror's absence, and so another cohort. They now share the date at which the host was missed.
- When the host returns, shipments at rest attach to it 64 at a time.

I had expected signatures and syncs to be the cost, and planned to batch them. Fences already share their messages. In a profile of a paced takeover, the boots, the planner and the comparisons were about a sixth, and the load was most of the rest.

## A restart

A comparison writes and syncs again whatever its folder's note lacks, since a failed sync can leave readable bytes that are not on the disk. A note may lag by 512 KiB, so that was about three syncs for each of 10,000 copies,
and would be up to 5 GB for real tenants. A crowded host now brings a quiet folder's note up to date, at the cost of one sync for each spell of activity. A test counts no write and no sync for 600 such folders.

One note for the whole host would save the 10,000 reads too. It needs a new format, and clones that share a disk would overwrite each other's.

First boots take turns, 256 at a time, and begin while the later pages of heads are still coming. A tenant with a client passes that line, and the line for comparisons at each holder, which `Hurry` tells.
A client's 3 s of patience now begin with its tenant's boot, and not with the host's start.

What is left is flat. Parsing heads is the largest part, at 9%: each is read twice from the ledger, and several times from the other holders.

## An idle tenant's first write

Within a cell it is a handshake and two round trips to the ledger, one for the login and one for the write. The least seen was 66 ms. But a fleet's balancer nearly always picks a host that holds no copy,
and that read the head first: three trips, which cannot be under 90 ms.

| Option | Verdict |
|---|---|
| Each host remembers owners | A host sees one in 300 of a tenant's logins, so it would not know an idle one |
| The login skips its confirmation | A replaced owner would accept a secret that has been changed |
| **The relay's read is the confirmation** | It is linearizable and begins after the login arrived, which is all that R8 asks. The relay names the generation, and the owner skips its own question only if it serves that very one and the secret matches |

With four hosts, one copy and a development build, so that three logins in four are relayed that way, the median first write went from 116 ms to 88, beside plain writes of 40 and 42. The second run's tail was three to five times as long for all writes, with a
build running beside it. No model covers the argument. `million-peak` has one cell, and so does not time this path.

## Overload

`million-starved` pauses all three hosts for 75 ms of every 100, for 10 s.

| Writes a second a host | The longest wait | Failures; fences |
|---|---|---|
| 2,000 | 3.7 s | **67 `UNKNOWN`; 242** |
| 2,000, again | 1.9 s | 0; 0 |
| 6,000 | 6.9 s | 0; 0 |
| 3,000, with only one host paused | 1.8 s | 0; 0 |

**The first run is [not explained](bugs/B501-starved-hosts-fenced-tenants.md),** as its logs were not kept, and the others were attempts to see it again. 242 is about one host's wanted tenants, so a host may have been silent for a whole time-out and been taken for hung.
One cause of that was found by reading: each reading of the ledger had the planner, which also sends the heartbeats, note all 10,000 copies again. Now it hears only of news. The case also counts takeovers now.

## How each cost grows from here

| Cost | Grows with | From tenants of 20 KB to 100 MB, or from `full-cell` to 1.2 TB |
|---|---|---|
| A write, a login, a takeover's wait | Busy tenants | The same, but for a few cold reads at an open |
| The idle tenants' takeover | Their number, over the window | The same: an open reads at most 256 KiB beyond the unfolded commits |
| A restart | Copies and files | One look at each file's length. Bytes are read only past a note |
| Looking for lost files | Files, over the rounds | About 20 files a copy, so some 2,000 calls a second |
| The scrub | Bytes, up to its share | A tenth of a core and of the disk |
| A refill | Bytes | An hour or more for a terabyte |

These are by arithmetic. [The manual](../docs/performance.md) has the same for reads and memory.

## Not done

- The others' p99 during a failover and a return misses its aim, and the cause has [only been narrowed down](tails-in-failures.md#the-other-tenants-in-a-failover). By reading, a link's end still detaches thousands of copies in one step on the thread that the committer shares,
  and two hosts carry three hosts' load. At the return, each busy tenant's missed bytes are read and sent at once.
- The waits for an absent host still assume 260 MB/s. That is the cap on refills, so they are too short on a slower link, which wastes copying and risks nothing. A link's speed is known only once something has been copied, which is what the wait puts off.
- Tenants go home 80 a second from each heir, so a host has its 3,333 back after half a minute.
- Several links still count their own ticks in place of a `Clock`.
