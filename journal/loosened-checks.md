# The checks that had been loosened

| Check | Now |
|---|---|
| The model of time | All four searches have their old budgets, and find no counterexample. They took 87 s on five busy cores |
| The independent check | An error needs a fault, and must stop within 20 s of its end (`tests/independent/causes.py`). It sends deep and slow pipelines, slow uploads, and stock clients with retries through moves. Its first run found [B171](bugs/B171-a-move-fails-s3-requests.md) |
| The hostile host | `OOM` is allowed only for a write that was sent while the quota was low. A program may end as refused only while a fault has left its tenant no good copy. The first version forgot three such faults of a fleet with one copy, which a reviewing model saw |
| The storm of volumes | An error is excused on a handle only until a write through it has succeeded. [B29](bugs/B29-a-kill-fails-anothers-call.md) showed in six storms of six, and no other error did |
| Placement's stories | Each is played with zones and without. Those that name a cell's members keep to zones, since cells with none are not of neighbours |
| pjdfstest | It waits 1 ms again. Each change but a write moves the kernel's clock on. Before Linux 6.13 no filesystem can do that, and it waits 11 ms |
| The alerts | Cleaning is tested under overwrites, with slow reads and with hung ones. CI runs three of the long stories, and the rest still need `ALL_ALERTS` |

The old test of hung reads is back as `test_cleaning_whose_reads_hang`, with its workload and its alert. Only the reads of values hang in it. If all reads do, its `DEL` fails after 4 s,
and no commit gets through, since each reads the header of the host's log. The tenant then stops being served, which pages, and another test expects that.

Reviewing models found the first version of `causes.py` too loose. Now an upload may fail only with an answer, and only while its tenant changes hosts. A time-out may outlast the 20 s only at the
node that is down. A run of planned moves alone is judged too.

One is as it was. The story of a tenant that the ledger never knew lets a segment go if the ledger has that tenant's tombstone. The likely cause is `ed44eda`, which syncs folders less often, so that a removal does not
outlast the story's power cut. That was not confirmed by a run.

One check was loosened since, and a model that had not written it found the reason fair. With two copies, the simulator waits up to 10 s more before a second storm: see [B67](bugs/B67-a-seed-leaves-a-tenant-unserved.md).

## Tests that failed now and then

| Test | Cause |
|---|---|
| The enclave's tests of files | They bound a port, let it go and bound it again. Another test's connection took it in between. Every such helper now keeps its port reserved |
| `test_a_hung_replica_and_lost_hosts_page` | [B142](bugs/B142-health-after-the-alerts-clear.md) |
| `test_a_backlog_of_anchors_crosses_slow_links` | [B83](bugs/B83-backlog-on-slow-links.md) |
| `test_a_host_that_wakes_runs_no_write_that_waited_behind_unread_replies` | [B4](bugs/B4-woken-host-runs-an-abandoned-write.md) |
| `test_only_the_right_secret_opens_a_connection` | It failed whenever it came first on a new fleet. Denying a name then takes 2.4 s, so its write waited over 4 s and was rightly refused. It now waits for a first denial. `Lab.pause` had a like fault: it returned before the node had stopped |
| `test_past_its_share_such_a_pipeline_is_refused_and_not_left_to_time_out` | It took a true `EXECABORT` for a wrong error, once, under load. It now allows that only straight after a refused `INCR` of the same transaction |

These were repeated on `ce5f4f0f`, at a load average of 200 to 300 on 32 cores:

| Tests | Runs | Failures |
|---|---|---|
| The two that were put down to B671 | 600 in three cases | None |
| B560's write that has begun | 400 | None |
| B560's write that waits | 400 | 6. Each time all sixteen writes got a true `TRYAGAIN the ledger is out of reach`, where the test expects `UNKNOWN`. The likely cause is that pausing the replicas took seconds on the busy disk. That was not traced, and the test is unchanged |
| B660's restore that runs out of room | 200 | None |

B500's test is arithmetic, and was not repeated. `four_groups_spread_from_three_machines_to_twelve…` failed once at a load of 200, in its `status` with an old file. It then passed 32 of 32, and now prints what `status` said.

## Changed with the fixes of 0.8.0

| Test | Change | Second reader |
|---|---|---|
| The two counters that race by dates | Each gets a second with no read. Under B822's rule they otherwise never advance, and one hung | Looser on progress, and fair |
| Three fresh starts of a run | They steer the program through a terminal, since a pipe that was read now gives 75 (B873) | Narrower; a new test covers the pipe |
| The ledger's `overlap.rs` | It holds only the log's syncs, since the note has its own (B802) | Fair; overlapping syncs of the note are left out |
| The simulator's reinstatement | It accepts `Obstacle::Damaged` without checking for damage | Slightly looser |
| `test_ledger_silent_holders.py` | The other host now notices the rewind, so the old cases remove its `heads`. A new case demands the refusal (B1005) | Fair, and narrower |
| A mapping on a full btrfs | It was left out as an expected failure (B1085), and runs again | Restored |
| A crowded host's restart | It demanded no syncs, and now counts them (B810) | Looser, and fair |
| The archive's short `--keep` | Since B827 it thins nothing between kept points | Looser |
| The comparison with Valkey | Valkey's lag is capped at its own `XLEN`, since it has B866 too | Fair |
| The golden collections | A set's random number is taken off before the comparison (B862) | Fair |
| A move that meets a lost leader | It is expected to fail at times again, beside a test that must pass (B308) | None |
| `forget` in the archive's tests | It may leave packs of one byte, where it left none (B1060) | Fair |
| A full archive | Its bucket has a limit of bytes, where it refused every write (B1073) | Fair |
| A failed write beside a lost ledger | It may get `UNKNOWN` if the mirrors are down too (B864) | Fair |
| Sign-ups through kills | It failed once because no request had needed a retry, since its customers bunch up outside the API: in 3 of 30 samples, one API had none of them. The first killed API now stays down until one has. Its assertions are the same | None |
| B71's download | It deletes before the new quota, and has no excuse any more (B1303) | As strict. Two more tests have the new generation delete, and check the body, the quota and the room |
| B1141's table | It has 10,000 keys with 30 lookups each, where it had 80,000 | Smaller, and it still catches the bug. A unit test has the 80,000, with no clock |
| B916's consumer | Its case that passes is larger | The open case no longer has 300,000 beside 160,000, which still fails on a small host |
| A move behind a long transaction (B919) | The expected failure with a real program is deleted, since its verdict went by speed. The enclave's test now demands that the tenant stays served | Looser. A sleep has replaced the proof that the drain began. A test with a real program is back, for a host's stop. It counts only a request that fails before its usual 4 s |
| A paused run's old write (B1421) | The write that must succeed is sent just after the pause, not during it. No port could tell it from the one that must fail | Looser there. Stricter for a client that keeps its connection |
| The API's tour | Its repeated deletion has `skip_archive` | As strict, but no plain repeat is left |
| Flipped bits on real filesystems | It reads both files before it damages either | As strict |
| A read-only client's scripts through moves (B914) | Since its fix was undone, the long ones are expected to fail again, and the other case sends 200 scripts, not 5,000 | The 5,000 are back as an expected failure, though they are sent before the move |
| B6's pipeline that pauses | It is expected to fail again, since its fix was undone | None |
| Blocked clients beside Valkey | It makes sure that the client is waiting (B1327) | Fair |
| A write that no mirror takes, and the story of a passing fault | They demand `UNKNOWN`, where they demanded `TRYAGAIN` (B864) | Fair: that is the fix's cost |
| A failed write beside a lost ledger and lost `heads` | It may appear after `UNKNOWN` (B864) | Called looser, for no longer checking that the write failed. Its helper still checks that |
| An idle tenant beside a dead clone (B630) | It waits 30 s, where its expected failure waited 10 | Looser. It still tells the fix from the routine read, which takes 60 s |
| Flipped bits (B1680) | No flip hits a commit's frame | Narrower, and fair |
| A transaction's scan after a removal (B862) | It demands exactly the 499 members | As strict |

These are strict again. The leaderless fault no longer cuts twice, a stopping host may fail no S3 read, and a forced ledger excuses no `TRYAGAIN` or lost order. The held anchor has its power cut, and the early answers their 50 seeds.

| Check | Now |
|---|---|
| The backlog over slow links | It has its three tries again, and a tenant boots behind the backlog |
| Counting trips | Disks stall again. The two tests that count whole trips passed on 20 of 20 seeds. Two others allow a write only 12 and 25 ms of slack, and a stall takes up to 150, so they keep steady disks. With stalls, the first failed on 4 of 20 seeds, and the second saw one write of 156 ms |
| Receipts across a forced ledger | The simulator dropped them all. It now drops only those that nothing can prove: fences, those from before an earlier forcing, and those in a tail that was kept without proof. That found [B1502](bugs/B1502-audit-called-a-kept-receipt-given-up.md) |
| The fence in the stories of a rewound ledger | It stays, since without it the owner repairs the chain and nothing is refused. The repair has its own story, and pages the operator since [B883](bugs/B883-a-repaired-rewind-paged-nobody.md) |
| Rotations that overlap and share a secret | Only one administrator's may: see [B1512](bugs/B1512-overlapping-rotations-shared-a-secret.md) |
| The hostile host's "every tenant is whole" | It passed on an empty `status`, which a starved ledger gives, and the demo then failed once. It now needs `complete` |
| A killed replica in the ledger's tests | Its last turn can no longer be heard: see [B1500](bugs/B1500-a-killed-replica-answered-in-the-ledgers-tests.md) |

A model that had not written these read them. It refuted the excuse for rotations, and found the rest right. It noted that a kill in the ledger's tests now always drops the bytes that were still queued.

The first stored fleet of 0.7.0 was made on a busy machine, and 0.7.0 itself refused it, as the test's own text warns. It was made again, and 0.7.0 opens the new one.

The simulator's `a_killed_host_is_replaced_without_waiting_for_a_timeout` took 405 ms of its 400 on two commits. Its takeovers took under 100 ms, and the write after them most of the rest, which was not traced.
Undoing a reordering at a replica's start gave it back its old schedule, so the margin is still thin. `a_link_of_half_a_megabyte_a_second_carries_only_bytes_that_are_stored` failed on `cb9d3fea` alone, and was not traced either.

## Changed with the fixes of 0.9.0

A model that had written none of these read their changes, and ran none of them. "Decided" means that the release's plan changed the behaviour, or made it a stated limit, before the test was touched.

| Test | Change | Second reader |
|---|---|---|
| The slip of a ledger that goes back past new tenants | It ends with the default reinstatement, and fails if there is a choice to make | Looser, and decided: a noticed rewind is a forcing. The check for losses stays. It does not check that only tenants with a commit under way need the operator |
| `amendments::assert_fails`, and `no_client_under_load_is_given_an_old_answer` | They too take the default, once the right ledger is back | The same |
| The simulator's `reinstate_all` | It shares its code with the above | As strict |
| Owners under load, on a ledger that has lost only anchors | They stop, force once and are reinstated, where they repaired the chain | Decided |
| B1403's and B1602's | They need `--without` for a dead host | Decided |
| A reported loss outlasts the processes that heard it | It sleeps 1.5 s, where it waited for a file | As strict, but a slow machine can now fail it |
| B52's, B1201's and B1401's expected failures | The first is deleted, and the others assert the limit | Decided |
| B1920's append behind a failed first one | It asserts that no such append begins (B1924), and still that the row is kept | As strict. No test plays B1924's power cut itself |
| Damage to the last witnessed frames | It puts back every lane's file, and needs a change on each replica | Stricter |
| Usage over relays, moves and crashes | It demands one row for a name, and both rows once it is used again | Stricter |
| B631's, B162's and B86's expected failures | They assert what the manual states | Decided |
| B730's story | It cuts the power, and then demands a healed copy | Decided. It does not assert the fault before the cut |
| B891's upgrade | Two cases are one, with every node restarted and no excuse | Decided, since level 7 is gone |
| `init` in an empty folder | It must advise `--new-ledger` | Decided |
| B1067's revoked host | It runs in both kinds of successor | Stricter |
| B840's and B1021's | They use `tenant recover`, since `archive recover` refuses a fleet with the lost id | Decided |
| `settled()` in the ledger's tests | It expects the trails to be missing while too few peers are up | Decided, and still exact |
| B1515's clone, killed twice | It waits 60 s, where its expected failure waited 10 | Looser on time, and fair: its twin waits as long |
| B4's frozen owner and relay | They demand a true answer, and allow the late write | Decided |
| Deletions with no running archiver, or after a put-back | They skip, name or retire the archive. An ended archiver now stops one | Decided |
| Recoveries of a name that was used again (B1062, B1260, B1644) | They are refused without `--id` | Decided |
| B1468's two copies at one URL, and B894's copy at another | Turned round, and dropped | Decided |
| B895's lifetime | It allows the stated 8 s | Decided |
| B1642's unreadable archive | It watches until `status` names the archive, and not for 60 s | It demands more of `status`, but for a shorter time |
| Five tests of an unfinished upgrade from 0.7.0, in the archive | Deleted | Decided |
| An outage of the ledger is not an archiver's silence (B936) | Deleted | **Looser, with no decision.** Level 8's watch runs until `upgrade finish`, and has lost this test |
| A number that waited for the ledger (B894) | It demands `verify` and one id, where it recovered the tenant | **Narrower, with no decision.** It still catches a false put-back, but recovers nothing |
| An archive's round trip | It expects `forget` to erase as many points as `list` shows, where it expected two | **Slightly looser, with no decision.** The count is no longer independent of the archive |

This reader did not read the changes to the tests of Redis, S3, volumes, `keelbox run` and spares. Other models read most of those. Nobody compared the deleted tests of `test_run_secret_file.py` one by one, or read the changes for B1044, S3's forms and transfers, and the fuzzer's example.

[B1924](bugs/B1924-a-frame-outlasted-the-rows-that-it-relied-on.md)'s fix is right for the case that it names. By reading only, a sibling remains. A row counts as this lap's as soon as a newer anchor is heard, so it is not carried.
If that anchor's append is still under way when the next frame stops naming the lap before, a power cut can keep only the later one. Damage to the old lap, which alone has the row's earlier anchor, would then go unnoticed.

That sibling was then reproduced and fixed, as [B1925](bugs/B1925-a-row-left-its-lap-with-a-torn-append.md), whose test plays both power cuts. B936's test is back, on 0.8.0's stored fleet, and B894's recovers its tenant again.

## Read again for 0.10.0

A model that had written none of these read their changes. It built nothing, so it put no bug back to see a test fail.

| Test | Change | Second reader |
|---|---|---|
| `test_history_that_is_lost` | Its files of history have 2 MiB, so 21,000 anchors fill two, where 330,000 did | As strict. The fault and the alert are the same |
| Garbage that is collected by its bytes (B926) | Four scripts of 60 rounds replace one of 200, and an error is a failure | As strict. Five of 40 came first. In a model of the old collector those caught it for all 79 sizes of state while they shared one, but for only 40 to 59 with fresh states. Four of 60 catch it either way |
| The merged waits | All call `waiting.within` | As strict. Each keeps its limit, and its last try |
| Three tests of an unfinished upgrade | They start from 0.9.0's stored fleet | As strict |
| A bare spare stops `upgrade finish` | Deleted with level 8 | **Lost.** No test upgrades a fleet that runs on a bare spare in one stop |
| Two deletions on 0.8.0's stored fleet, one of them B936's | None | They now run at level 9, so they no longer reach level 8's watch |
| A drain with no room (B1811) | It waits until the spare has noticed its full disk | Fair. Its assertions are the same |
| A stolen bundle | New | Sound: the tenants that open must be exactly those that fences give the host. It does not demand that the source of the host's clone is not among them |
| A paused ledger makes no write apply twice | Some write must get `UNKNOWN`, but need not have taken effect. Each call must end within 5 s | **Looser.** In a run where none takes effect, no count can show a repeat |
| A killed host is replaced without a time-out (B1220) | 200 ms with steady links and disks, where it had 400 with stragglers | Stricter on time, and narrower |
| B730's story | It waits 32 s for the scrub, where it waited 10 | Looser on time, and fair |
| A busy run's patience (B96) | Output must resume within 9 s, where the other address had to be dialled | As strict |
| B1961's lost tenant | It waits for `WRONGPASS` | Fair |
| Relayed clients through a failover, lossy paths, and a revoked operator | They allow no `UNKNOWN`, shorter waits, and no obedience | Stricter |
| `EXEC` in doubt | The replicas are paused too | Fair: a failover alone no longer leaves a doubt |

These changed with the fixes of 0.9.0, and had no second reader or no decision.

| Test | Second reader |
|---|---|
| The 21 tests of `--secret-file` | Most hid a secret among other files, which a run now refuses. **Three checks were lost, and are back:** the folders above the secret are read-only, a deploy beside it shows, and it stays hidden when its parent folder is renamed |
| An archive's round trip | **Lost, and back.** It expects three points, and does not ask `list` |
| B936's outage and B894's number | Both were restored in full |
| B2, B914, B916, B1011, B1442 and B1482 | Nothing lost. Each asserts its limit exactly |
| B6, B321, B879, B1125 and B1128 | Nothing lost. Each allows the limit, and asserts what is still promised |
| B262 | The starved case now calls `msync`, so it tests the advice. No test shows the limit itself |
| B1044 | Turned round by B1808, which follows Valkey 9.2. It also checks that nothing was deleted |
| S3's forms and transfers | Nothing lost. URLs in version 2 are refused, and another test demands that. Forms keep both versions |
| The fuzzer's example | Nothing lost. It was a URL in version 2 |

## The fixes of 0.10.0

A model that wrote none of these changes read them and ran nothing, and "not listed" marks what their authors did not report.

| Test | Change | Second reader |
|---|---|---|
| An archive of level 8 is registered | Deleted, since it needs a fleet at level 8 | **Lost.** The carry-over in `archive/src/book.rs` still runs, and the docs describe it. Nothing checks that it notices an archive that was put back |
| A frozen disk that only reads meet (B220) | Its wait for rest leaves out `heads` | **Lost.** An idle host now saves that file every 2 s, so a write meets the freeze. The test no longer isolates B220's probe, and no other test names B220 |
| An archiver that never opened its archive leaves no lag (B1645) | Deleted, as of level 8 | **Half lost.** Its second half ran after the upgrade: a mistyped `archive run` must leave no lag. B1645's other test checks only that a deletion waits |
| Copies of large hashes stay within the cap | 320,000 fields under 400 MiB, where it had 480,000 under 512 | **Looser, and no new rule requires it.** The workload was cut to fit a request's 4 s. The cap is tighter, but nobody has shown that the old bug still fails it |
| B1961's lost tenant | It demands the forcing, where it asserted the limit | Stricter on that. **One check is lost, and not listed:** it no longer waits for the refusal of `early`, whose commits show the loss |
| The promise about a failed write that takes effect | It needed every host with the record to lose it. Now one holder may lose or hide it, if no other that answers has it | **A wider limit, and not listed.** B3041 and B3042 were fixed and have tests. What is left is a holder without the record while the others are silent |
| The other promises | Two limits are gone. Landmarks are synced every 2 s. A group that has started waits up to 3 s for its hosts | Stricter, but for that wait. B3290 is named as an open fault in it. Not listed |
| An idle host's traffic | Six more groups may add under half. Before, they and the added hosts shared 5% | Looser, and required: a host must link to every group. The 5% for hosts stays |
| A restart under load | It counts attended groups, where it counted dials | Looser on dials, and required by the same rule. They are capped at one for each group and one for the witness |
| A full disk takes deletions | The missing key is deleted without an id | Looser, and required: every call that succeeds is remembered (B3002). A stock client can now get 503 there, which the docs say |
| An id that is used again | It sends boto3's agent and attempt numbers | As strict. Only known libraries' ids count now (B3001) |
| The unit tests of S3's entries | They go through the whole call. The full list is filled directly | As strict. The old bytes are still checked. Not listed |
| Level 8's spares, B1285, two deletions (one is B936's), the single lane, and a memo's landmarks | Deleted | Fair. Their paths are gone. Other tests cover bare spares, B936 and another ledger's memo |
| No later machine counts without a warrant | It no longer sees a link close as the level rises | Fair. No such link can open now. It took over two checks of a deleted test |
| The ledger's own tests | The owner gives landmarks, and forgets them where a rewind must go unnoticed. The witness is greeted, with a wait of 20 ms | Same assertions. Required by the wait for hosts and by the greeting |
| Rotations on two branches | The stranger stops before the copy | Same assertions. Required: an idle host now saves its landmark (B3035) |
| A tombstone's advice (B197) | Its signer is down and waived. The fleet starts with no tenant, and the other hosts are not restarted | Same assertions. Required by B3040. The last two changes were not listed |
| A forged head | `reinstate` must first wait for that host | Stricter |
| A stalled pipeline (B1011) | Four cases, where it had one | Stricter for the old case. A load keeps the old limit |
| The model of noticing | Five more budgets, five more flaws and one more property | Stricter. The old budgets stay. Not listed |
| The independent check | It excuses no refusal after an old disk (B2700) | Stricter. Its authors did not run it |
| A drain with no room, and a paused ledger | A failed scrape does not count. A new case demands an `UNKNOWN` write that took effect | Stricter. That restores the check that 0.9.0 had loosened |
| SQLite, Git and PostgreSQL | Their programs are seeded | As strict. The seed still varies from run to run |
| Reused names, recoveries into the same ledger, and the API's bodies | They give `--id` or `--same-ledger`. A missing body is checked as `{}` | Same assertions. Required by the new options |
| The register's exhaustive test, the files of heads, and shared helpers | They follow the product's new steps and names | As strict |
| The fuzzers, the golden heads, certificates, zones, the mock DNS server and the notes of thin margins | New fields, cases and calls | As strict or stricter. Not listed |

After that reading, the copies of large hashes got their old workload back, and B1961's test its wait for the refusal. The archive's book has a test again, in `archive/src/book.rs`, which writes level 8's notes to a real ledger. The checks of B220 and of B1645 are still lost.

One more changed after that. `tenants_that_an_old_disk_lacks_are_refused_when_asked_for_and_reported_when_not` demanded that some tenants were still unfound just after the first refusal, and that all were found within 40 s.
A host now links to every group at its start, and each says whether it has tenants there. So all five were found in 13 ms, in a race with that refusal. The test now demands all within 1 s.
A second reader found the old assertion wrong, and two checks lost with it: that a request finds a tenant which no sweep has, and that the timed sweep finds one.

## The second round of fixes for 0.10.0

A model that wrote none of these changes read every test that differs from `f8491c9e`. No test was deleted, and no seed was dropped.

| Test | Change | Second reader |
|---|---|---|
| A group of three serves soon after a survivor's return | Within 4 s, where it had 1 s | **Looser, and required** by [the wait for hosts](the-wait-for-hosts.md). It keeps 1 s beyond that wait |
| Only a power cut with a dead host costs the wait | It no longer demands an answer within 1 s if every host lives | **Looser, and required:** that answer was B3290. The wait's bounds and the restarts in turn stay, and a new group must not wait |
| Pops that wait | 24 seeds and 25 checked pops a seed, where it had 12 and 50 | As strict in all: the same seeds are among them, and the least total is the same. **Each storm is thinner,** by a quarter of its pops. Every other storm that cuts the ledger's power loses those 3 s too, and got no more seeds |
| The witnesses' storm, and two of their tests | They sleep through the wait after a power cut | Same assertions. The storm would otherwise strike a group that has witnessed nothing. So it never strikes during the wait, which is left to the simulator |
| A reinstatement has the writes whose commits it has kept (B3043) | Its helper signs at level 10 | **Lost, and restored.** The test that already passed shared that helper, so nothing checked an older fence. It now runs at the first level, at 9 and at 10 |
| B3043's expected failure | It passes, with more fences. A new one has the remainder | Stricter |
| The model of noticing | Two more budgets, two more flaws and one more property | Stricter, and the old budgets search what they did. The end of the wait is now the model's own rule, since the product's is only a timer. Not listed |
| A minority of another history is set aside | `probe.new` is not compared | As strict. It is the disk probe's scratch file |
| Two deletions that an archive has not noted (B3222, B3293) | The sign-up must be refused until a round, where it had to succeed | As strict on the leak, and they were expected failures. B3293's no longer asks for the note before that round |
| A replica that has moved to a zone (B3143) | It is restarted from its new unit | It was an expected failure that nothing could pass. It now demands the cause, and not just a refusal |
| A deletion waits for an archive that never called its owner (B1952) | It waits until the host has saved the archive's id | **Narrower than the expected failure that it was.** A loss of the ledger before that save has no test |
| B1505, B1700, B3141, B3290 to B3292, B3302 and B3304 | Expected failures that now pass | As strict or stricter. Each keeps its old case |
| Sign-ups in six tests of archives, and B452's recovery | They give `--force`, or make a round first | Same assertions. Required, since a name now waits for the archives |
| A recovery while the group that knows is down (B1951) | Its spare name is freed before there is an archive | Same assertions. Required by the same rule |
| The order of an S3 call's attempts | An equal number with an earlier date now fits | The old assertion was B3402 |
| A lifetime whose source could commit nothing (B895) | At most 0.5 s late, where it had 8.5, and for a backup too | Stricter |
| A write that is larger than the free space | It demands the disk's refusal | Stricter |
| Three unit tests of ticks | They answer their batches | Same assertions. Required, since unanswered ones are now spaced, which has tests of its own |
| Links through proxies, in the tests of health | The ledger must answer before it is cut | Same assertions. Required by the wait |
| The stage of narrow paths, the trunks' pair, the heads' golden file and the fuzzer of volumes | New counts, faults and helpers | As strict. Not listed |
| Two unit tests of hurried batches | They expect no wait, since that was taken out | As exact. The only call of `Tick::hurry` went with one, and has a test of its own again |
| A tenant's own full sockets | Its clients read in turns | It still demands every reply. It was not run against B200 |
| A job queue and a lock on Valkey | It waits for the jobs, and not for the worker's exit | As strict on Keelbox. RQ's clean exit is no longer checked |

## The third round of fixes for 0.10.0

A model that wrote none of these changes read every test that differs from `556c6a35`. No test was deleted. One seed became an expected failure.

| Test | Change | Second reader |
|---|---|---|
| A new S3 call runs though it has an earlier one's id, and the unit test of attempts' order | boto3's lower number with a later date is now a repeat | **Looser, and required:** running it was B3600. Such a request with another body must now be refused, and a first attempt after a first must still run. The other libraries keep their cases |
| Only a lasting wait that its cell does not share is starvation | The harmless wait is 10 ms, where it was 15 | **Looser, and required** by B3053. The other five cases stay, three of them over a minute and not 2 s, and the verdict's beat is now exact. Five tests were added, one of them against false verdicts on noisy hosts |
| Tenants do not run from a shortage that goes round their cell | It is new. Its turns went from 6 s to 10 s after it had failed its lower bound | A changed workload, with the same bounds and seed. At 6 s nothing moved, so the upper bound checked nothing. A unit test has turns of 3 to 20 s |
| A deletion waits for an archive once a mirror has taken over (B3422) | It waits for the archive to be registered, where it asked once | As strict on the deletion, and its expected failure now has to pass. **The cause of the empty `status` was not shown,** and this test no longer notices one |
| A backlog that has had all its replies | Its `PING` comes before the strain | Same assertions, from a narrower start. The old start has a new test, which allows no `UNKNOWN` (B3048) |
| The lobby's two storms | They drop clients that have gone, as the door now does | Same limits and seeds, and three more cases. A new test holds the door itself to that |
| B3122, B3410, B3411 and B3430 | Expected failures that now pass | Stricter. Their bodies are unchanged |
| The planner's model | It has zones, waits and strains. It takes an escape for a handover, and ignores a dismissal of clients | As strict. Its hosts have no clients unless a test gives them some, so the older tests see repairs only at their fastest pace |
| A swamped path (new) | Prompt refusals are not counted as failures | It bounds them instead. The wait of the writes that are taken is an expected failure (B2821) |
| A path with room only for anchors gets no more | Its seed failed, at 61 ms against 60. That case is now an expected failure (B3550), and seeds 1, 3 and 4 have the old limits | **Looser: a failure was recorded and not fixed.** The new seeds were chosen from those that pass, so they say little about B3550. The old seed must still meet every other limit |
| A path that is jammed at once (new) | It has 3 s to recover, where the other narrow paths have 2 | **Looser than it was written,** and changed after it had failed. Its bounds on the jam itself are the same |
| The simulated rolls | Idle processes' clocks keep time | As strict. Lagging clocks had made the trunks see a queue that was not there |
| A path that carries a tenth of the load | No write may wait 5 s | Stricter |
| Places for connections, ranges, the trunks' clocks, the door and long writes | They follow new arguments and names | As strict or stricter. Not listed |

The reader then changed one test itself. `test_a_run_is_slowed_for_longer_than_it_waits_for_a_silent_owner` needs its 1,000 KiB to leave as one change, and wrote them through the page cache in small pieces.
On a busy machine it failed 2 runs of 17, since a change that is sent in two has no wait of 5 s. A pause between the halves fails it on `556c6a35` too. It now makes one direct write, with the same size, limits and assertions. Another model read that change.

It also changed the setting of B260's test, which failed under its limit of 128 descriptors once the machine's `/tmp` had over a hundred folders, on `556c6a35` too.
The test's own wrapper left a mount in `/tmp`, and a run without root then keeps an overlay and a descriptor for each folder there. That mount is now removed first, in this test alone. The product still has that cost.
