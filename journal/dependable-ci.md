# Making CI dependable

Three changes in a row were refused, each for one to three tests of about 3,400. No test may be run again, given more time or dropped, so each failure had to be traced.
All figures are of debug builds, on 32 cores that other builds shared, at a load of 80 to 330.

## What refused them

The refused runs' logs were not kept, so the match is inferred from repeats of each test.

| Test | Cause | Whose |
|---|---|---|
| Overlapping sign-ups | A repeat took an old tombstone for its own tenant's ([B2401](bugs/B2401-a-live-tenant-called-deleted.md)) | The product's |
| A download through a deletion | [B3064](bugs/B3064-a-deletion-cuts-a-download.md) | The product's |
| A tenant that fills the disk | [B3059](bugs/B3059-a-delete-waits-on-a-full-disk.md) | The product's |
| Lost history | It waited for 64 MiB of anchors, and used 159 of its 180 s | The test's |

So every wait now notes the share of its limit that it has used, and a run ends with those over half.

## What the next full run showed

| Test | Cause |
|---|---|
| A sandbox that is killed from outside | A race in the product, in 5 to 9% of kills: [B3260](bugs/B3260-a-killed-sandboxs-half-answer-ended-in-order.md) |
| A frozen disk that only reads meet | It waited for a host that writes nothing, but an idle host now saves `heads`. Its wait leaves that file out |
| Two tests of the ledger's lanes, and one of the archive's register | They had cases for level 8 |
| A write that is larger than the free space, on ext4 | See below |

The runs after that failed three more.

| Test | Cause |
|---|---|
| Hosts that run for a quarter of each heartbeat | The product's: [B3111](bugs/B3111-a-quotas-pauses-passed-for-a-slow-disk.md) |
| Tenants that an old disk lacks | It demanded that some were found late, which is no longer so |
| A refusal ends the program | It gave a killed host 0.2 s to let go of its ports. The next host left an empty disk folder, as only one does whose port is in use. Its output was not kept, so that is inferred. This test, and one of expiry, now wait until the process has ended |

## Tests that were mended

| Test | Cause | Change | Evidence |
|---|---|---|---|
| Those that use `MockDns` | It took a port that was free for TCP, and assumed so for UDP | It takes one that is free for both | With 3,000 UDP ports in use, 20 of 200 starts failed before, and none after |
| A drain says that no host has room | A host looks at its free space once a second. A drain that came sooner was given room by the old figure, and succeeded | The test already waited for the new figure, but took a failed scrape for 0 bytes. Now it does not | Without the wait, and with the disk filled just after a look, 2 of 6 failed. Otherwise 30 of 30 passed, with the wait or without. The first failure's text was not at hand, so the match is inferred |
| A paused ledger makes no write apply twice | A witness ignores what waits on a closed link, so no write need take effect, and then no count can show a repeat | A second case holds back only the ledger's answers, and demands an `UNKNOWN` write that took effect once | 10 of 10 |
| SQLite, git and PostgreSQL under kills | Their programs drew unseeded numbers | They take seeds from the test's | 10 of 10 each. Where a kill lands still varies |
| Copies of large hashes | Each `COPY` races a request's 4 s | None stands | See below |

### The copies

One `COPY` of 480,000 fields took 1.5 s of a core. Three at once share two threads for long work, and a pool that does not hold all three. So some try starts late, misses its 4 s, and is lost.
About 40% of a copy is the hash map of its writes, and the profile shows nothing else that is large. So it was not made cheaper.

| Cap | Fields | Peak | Share of the cap | Tries | All done after | Load |
|---|---|---|---|---|---|---|
| 512 MiB | 480,000 | 335 MiB | 65% | 15 | 18 s | 76 |
| 400 MiB | 320,000 | 287 MiB | 72% | 7 | 12 s | 195 |
| 400 MiB | 240,000 | 222 MiB | 56% | 3 | 3 s | 173 |

Each row is one run. The third has no race, but presses less on the cap, so the second was tried. No host takes a cap under 400 MiB with this cache.
The bug that the test is for added about 230 MiB at 480,000 fields. Two thirds of that would put the new peak near 440, a tenth over the cap, as it was before. That is arithmetic: the bug was not put back.

**It was undone,** since a second reader found it looser, and its race was smaller but not gone. It passed ten times at a load of 100 to 195, but one of those runs used 42 of its 60 s.
Taking the repeats in turn would end it, but then no two copies need be in memory at once.
A later profile, at a load of 105, had 8.8 s of processor time in five tries, and no function above 9%. Slowing the fleet's clocks would end the race too, but is a longer limit by another name, and was not built. **The race stands.**

## A reader that raced the minute

`test_a_tenants_own_full_sockets_close_no_pipeline_with_a_write` met a closed connection twice, at loads of 140 and 220. It fills 1,200 sockets, and then read one to its end before it began the next.
A client that takes nothing for a minute is closed, so the last had to be reached within 55 s. That reading needs 9 s of a core. The first suspect was that round's change to the sockets' acknowledgements.

| Order | Program | Reading took | Outcome |
|---|---|---|---|
| One after another, at a load of 170 | Before that round | 58 s | Passed |
| | With it | 55 s | Passed |
| One after another, paced to take 66 s | With it | 58 s | Closed, at the 1,032nd |
| In turns, paced to take 91 s | With it | 91 s | Passed |

So the test was wrong. Its clients now take one reply each in turn. The requests, the 5 s in which nobody reads and the demand for every reply are as they were, and all the sockets stay full for longer. It was not run against the old bug.

## Tests that fail on a starved machine

`test_a_write_that_is_larger_than_the_free_space_is_refused_and_harms_nothing` got `UNKNOWN` after 4 s for its 60 MiB, where it demands `TRYAGAIN`. It ran beside the Rust tests, the models and other builds, while the load was between 110 and 330.
At a load of 36 it passed 12 of 12, but the call took 2.3 to 2.8 s. That was the product's: the write was run 64 times, and refused for memory and not by the disk ([B3371](bugs/B3371-a-large-write-was-charged-twice.md)). The test now demands the disk's refusal.

Two tests of `test_pipelines_moved.py` failed in one minute, in a build with new work on trunks. Each was then pinned to one core beside loops that only spin.

| Test | Beside | Without that work | With it |
|---|---|---|---|
| A client may write a whole pipeline before it reads, relayed | 8 or 16 loops | 3 of 3 passed, with 8 | 5 of 5 passed, with 16 |
| | 50 loops | 2 of 3 failed, with the same refusal of the same request | Not run |
| Thousands of connections follow their tenant | 4 loops | 1 of 1 passed | 2 of 2 passed |
| | 14 loops | 1 of 1 failed, with two of the same errors | Not run |

So starving them is enough. By reading, the first gets the refusal that is meant for a client that has been kept from sending for 4 s. The second is a flood, and had not been given its own cores. Neither test was changed.
Beside 6 loops on a busy machine, the second's only errors were `TRYAGAIN`: 4,000 logins at the new owner outlasted a write's 4 s. That is the right answer.

`test_a_stranger_who_knows_a_name_cannot_hold_that_tenants_lock` has a write wait behind a `KEYS` of a million keys, and demands no error. It was suspected that a stranger's login still kept the lock.
These are rounds of 13 s, at a load of 170 to 195.

| Beside the tenant | Longest `KEYS` | Longest gap between writes | The host's threads ran | They waited for a core |
|---|---|---|---|---|
| Nothing | 2.3 s | 2.4 s | 5 s | 12 s |
| The flood | 2.2, 3.7 s | 2.2, 3.5 s | 9, 6 s | 37, 40 s |
| The flood, and wrong logins | 3.3, 2.4, 3.5 s | 3.2, 2.4, 3.5 s | 9, 10, 7 s | 36, 35, 41 s |

A write waits for one `KEYS`, with the logins or without. So the test fails when a starved `KEYS` takes 4 s. It is unchanged, since a shorter `KEYS` makes it less likely that a login is handed the lock amid the flood. It runs among the floods, which have four cores each.
It failed so again in a whole run at a load of 140, with a gap of 6.6 s. The scan had not become dearer: it took 0.34 s of a core in a release build, against 0.43 s before that round's changes, and 0.61 s in the tests' build.

**The load average says little here.** With `sched_autogroup_enabled`, Linux shares the cores among sessions first. A whole run of the tests then gets as much as one build, and its tests starve one another. One test in a session of its own was hardly slowed at a load of 300.

## Failures that were not explained

Each was seen once, and neither test was changed.

| Test | What it got | What was tried |
|---|---|---|
| `test_a_tenant_at_its_quota_can_fill_it_again_straight_after_a_flush` | `UNKNOWN` after 4 s, for the 7 MiB that follow the flush | 907 repeats took about 0.4 s, and at most 1.5. On a ninth of a core it took 1.9 s. The logs show no election, and the machine was not short of memory. It ran beside two tests of large flushes in a starved session, which is the likeliest cause: it needs 0.25 to 0.4 s of a core, and beside 22 spinning loops the two replies took 3.3 to 4.5 s, in five runs that all passed |
| `test_no_holder_serves_a_tenant_before_the_stand_ins_are_heard[paused]` | A closed connection, where an error was expected. Nothing was served | 60 repeats, with the `GET` from 0 to 6 s after the pause, all got `TRYAGAIN`. It was seen on unfinished work. A host that hears of the suspension does close its clients, after 0.5 s. Nor did it show in 40 more runs, in six beside 14 spinning loops, or in six with pauses of up to 48 s and the `GET` up to 12 s later |

## RQ's worker can take a minute to exit

`test_a_job_queue_and_a_lock_on_valkey` failed once on a busy machine. Its worker had done every job, logged that it was unsubscribing, and then hung for the test's 60 s.
By reading, RQ unsubscribes before it tells its listening thread to stop. If that thread takes the reply in between, it waits 60 s for the next message, and redis-py waits for the thread.
A pause of 0.1 s between those two calls forces it, with redis-py and Valkey alone.
The test now waits for the jobs to finish, and checks their results as before. It no longer waits for the worker to exit, but fails if that has exited with an error.

## Waits that stay over half of their limit

Each waits out a time that the product or a rule sets, and so hardly grows with the load. The limit is what the test asserts.

| Test | Used | Limit | What it waits out |
|---|---|---|---|
| A tenant whose writes all stall pages, two cases | 32 to 35 s | 45 s | The rule's `for: 30s`, after a write has waited 1 s |
| An adopted disk is labelled | 122 s | 240 s | The two minutes of [B201](bugs/B201-an-adopted-disk-stays-unlabelled.md) |
| A client that vanishes is given up | 28 to 30 s | 40 s | A peer's 30 s of silence |
| A client that has paused and vanishes | 27 s | 45 s | The same. At 60 s it would be closed in any case |
| A client that reads nothing is closed | 62 s | 75 s | The minute for taking replies |
| A writer that never waits holds up a stop | 17 s | 30 s | The host's 15 s. Its unit allows 30 |
| An ended secret closes its uploads, two cases | 14 s | 20 s | By reading, 10 s of draining a body, and two waits of 2 s |
| A relayed client that reads slowly, with two pauses: the whole test | 130 to 133 s | 180 s | Its own 128 s of sleep, to pass the owner's minute twice |
| A stranger cannot hold a tenant's lock: the whole test | 166 s | 300 s | Its own 139 s of sleep, in six floods |

A whole run at loads of 65 to 280 showed no wait that the ledger's 3 s after a restart had brought near its limit. One there is **not explained.** In `test_a_backlog_of_anchors_crosses_slow_links`, the tenant was served after 50.5 of 60 s, and in another run after 30.9.
In 17 repeats it took 0.9 to 7.5 s, with three of them sharing two cores. Release builds from before and after that round's changes did not differ.

One wait does grow with the load. Stores through a mapping on a full disk used 5.5 of 10 s. That test shows an open bug, B1085, so missing the limit is an expected failure.

A busy Celery worker's exit came after 10.1 of the 14 s for which its test watches. That test shows an open bug too, B913, and a worker that outlasts the limit does not fail it.
