# The independent check

## The problem

The hostile host and the simulator share one history checker, and their loads were written beside the product. A wrong
idea common to all three would go unseen. Several tests had also been changed after they failed. So a model that wrote
none of the product listed the promises from the documents alone, built a second checker, and judged those changes.
[docs/internals/evidence.md](../docs/internals/evidence.md#the-independent-check) has the list, and [runs of the checks](runs-of-the-checks.md#the-independent-check) the latest counts.

## A checker with no search

A second linearizability search would have had the first one's blind spot: a later write hides a lost one. So each value
here only grows. `APPEND`, `IFEQ`, `WATCH` and `If-Match` each add an id to a log, and its final value is the one order
in which they took effect. Every read must be a prefix of it. That also settles each `UNKNOWN` write, so a write that was
said to have no effect cannot hide either. Only the plain counter is checked by bounds.

It does not overwrite or delete, apart from a copy's source. The hostile host does, which is why the two run side by side.

Four local runs on earlier builds, with 99 faults and 1,791,308 operations, found no violation either.

## Mistakes in the check itself

The first run on separate machines had a minute with no writes, which looked like a ledger that could not recover. It
was the script that restarts nodes. It took a killed process that was not yet reaped for a live one, so a host and two
replicas were never started on their old and empty disks. The logs show no start, and the second run saw such zombies.

That made the run harsher than planned. One replica was rewound and another emptied, with neither caught up, while one
host was emptied and another destroyed. The ledger stopped, as documented. Two seconds after all were started, most
tenants took writes again. Nothing was lost, and nobody was refused.

The recorder also failed twice. In the first run it never connected, as it looked for a relative `ca` in the wrong
folder. In the second, the part that gives operators' commands kept moving a tenant to the destroyed host, which the
command rightly refused. So that part did nothing in the last minute, and skipped its final try of every ended secret.
It now picks a new target for each try; that change has run only on one machine.

## What is slow

With the fleet split in two for 9 s, about 40% of the tenants had no write acknowledged in most of those seconds. Their
clients could still reach the hosts on the side without a quorum. The record was not examined for whether they waited on
those hosts or for a takeover. When a host could not hear the ledger, a third had none for 3 to 5 s. After a clone that
had won a tenant was killed, that tenant waited about 7 s. No promise of safety was broken.

## The second check, of `0044f7b`

Another model that wrote none of the product repeated the check. The recorder gained reads of 64 keys, a large object that
is replaced so that segments die, and a loop of backups and restores. A restored value is judged as a read made while the
backup ran, so it needed no new checker. `outages.py` times takeovers under load.

Two fleets with three copies shared 12 virtual machines of 1 to 3 cores, and so each fault. Each had six hosts. One had
six replicas in two disjoint groups, 30 ms away. The other had three replicas in four groups and no added delay, so that
a reply can leave before the second mirror has the commit. On half of the machines each sync was slowed to 2 ms. The counts
are of both fleets together.

| Commit | Run | Hostile host: operations, acknowledged writes | Recorder: requests, acknowledged writes | Lost writes | Refused tenants |
|---|---|---|---|---:|---:|
| `0044f7b` | One machine, 5 hosts, twice: 44 kills, pauses, clones, rewound and emptied disks | 569,481; 270,040 | 230,695; 121,427 | 0 | 0 |
| `0044f7b` | 400 s of power cuts, with old and empty disks | 2,056,024; 980,018 | 1,178,432; 667,505 | 0 | 0 |
| `0044f7b` | 490 s of partitions, pauses and kills | 2,394,509; 1,125,895 | 1,315,497; 757,982 | 0 | 0 |
| `0044f7b` | 300 s of lost disks, some with slow mirrors, and a host destroyed for good | 1,488,287; 713,695 | 752,087; 435,867 | 0 | **1** |
| `b0e51e4` | 270 s on the five hosts left: pauses, partitions, power cuts, old and empty disks | 1,374,368; 650,676 | 668,665; 385,875 | 0 | 0 |

- A power cut drops unsynced writes. It was cut on one host, one replica, all hosts, all replicas, and everything at once.
  Six times all hosts were cut together, and one of them came back with an old or empty disk.
- There were 12 partitions, five of them one-way.
- Two hosts had room enough to free dead files in the background. Their disks kept unsynced writes, so a power cut was a kill.

With the ledger 30 ms away, the lazy second mirror has nearly always caught up before a reply leaves. So a second fleet with
no added delay ran on the same machines. No acknowledged write was lost in either. Two things were found.

**A restore had one copy at first ([fixed](restore-and-backup.md#two-copies-before-the-fence)).** `Restorer::restore` copied
the backup into its own folder and published the fence. Mirrors were filled afterwards. In the third run the fence landed just as host-5 was cut off from the other hosts.
`status` showed one copy for 23 s, and then host-5 lost its disk: `refused`, "expected version 90; found nothing". The
recorder's next try of the restore ended that after 4.6 s. No client saw `REFUSED`, as none was asking; only the `status`
watcher did. The fault was not aimed: restores simply ran all the time. It broke "with three copies, losing any one disk
refuses nobody". The cure is to have one mirror sync the new version before the fence, as for a commit. That changed the
protocol of a restore, so it was left to `912c871`. The checker still fails on such a record.

**A host that woke was handed its tenants at once (fixed).** After two of four hangs a watched tenant had a second outage, of
2 s, just after its old owner woke. Neither checker objects to that; only the list of outages showed it.
[bugs-mirrors.md](bugs-mirrors.md) has the cause. On the fixed build three hangs had no second outage, and in the one whose
logs were read the tenants went back after 10 to 11 s.

Slow, but not unsafe:

- With all hosts restarted and one missing, its tenants waited 9.3 to 9.5 s: the rule for a host's first 8 s.
- With hosts and replicas split in two for 20 s, watched tenants that waited did so for 1.5 to 11.6 s. One of the hostile
  host's waited for the whole split. Its copies may all have been on the side without a quorum; that was not examined.
- After a cut between hosts had healed, some hand-overs failed at once ("it is being taken already") and were tried again.

Mistakes and limits of this check:

- The first search for secrets was stopped by its time limit on four hosts' larger disks, and the second by a power cut on
  one. Between them they covered every node but one disk of the host that was destroyed. A planted secret was found, in text
  and as bytes, and so were tenants' names.
- A destroyed host that stays in `cluster.json` makes the recorder's end slow: it took over three minutes.
- The reaper's thread was there at each of the 12 kills of those two hosts' enclaves that were counted. Whether it was in the
  middle of a file is not known.
- Each run writes some GiB to every host. The recorder leaves its tenants behind, so delete them between runs.

## The third check, of `2da2ebe`

A third model repeated the check after the fixes to restores and to the journal's replay. No acknowledged write was lost, and
nobody was refused. The fleets were smaller, as fewer machines were to be had: five hosts, no disjoint ledger groups, and no
disk with room enough for the reaper. The search for secrets was not repeated.

The planned 270 s of power cuts ran with no load, and count for nothing: a pipe into `head` ended the set-up script before
it started the clients. There was time for only 35 s of them under load.

The recorder's one loop of restores meets a cut-off host only by luck. So a script kept one tenant for each host, and restored
it with `--on` that host again and again, with a write before each try and a read after. All 52 tries on a cut-off host, 4 to
8 for each fleet and cut, failed with "too few copies: no other host answers; nothing has changed". One more exited 0 just as
a cut began. `status` showed three copies of every other tenant before each next cut. No watched tenant was on the host that
could not hear the ledger, so that takeover was not timed.

**A journal file whose epoch is zeros took minutes to replay ([fixed](bugs-mirrors.md)).** Found by reading `page::read`. After each offset that
holds no record it reads 256 KiB and searches them for the epoch. An epoch of zeros matches at every byte of a hole or of the
file's tail, so each such byte costs a read of up to 256 KiB. A cut to one byte under a running mirror leaves such a header,
once the next append has filled the hole. The mirror answers nothing until its replay ends. Files made that way by hand, on a
busy machine of 6 cores:

| File | Replay |
|---|---|
| 1 MiB of zeros after an ordinary epoch | 0.3 s, with the fleet's start |
| 256 KiB, epoch of zeros | 19 s |
| 1 MiB, epoch of zeros | 115 s |
| 4 MiB, epoch of zeros | Stopped after 185 s |

It ends, and loses nothing, and a hostile host could as well withhold its disk. A file of one repeated record header that claims
16 MiB should cost more still; that was not tried. The reading found no loss of data: the offset always advances, searches
overlap by an epoch's length, a damaged length fails to parse and is searched past, and a damaged name cannot harm another
tenant, as segments' names hold the tenant's id.

## The fourth check, of `dc75b43`

A fourth model ran the power cuts that the third had no time for: 235 s, on the same fleets, once. None of 846,219 acknowledged
writes was lost, nobody was refused, and no node logged an error or panicked. It replaces, in the evidence, the third check's 35 s
(128,341 acknowledged writes) and the second's 400 s (1,647,523). Unlike those, it never lost a disk during a cut on everything. No watched
tenant was on the first host to lose power, so that takeover was not timed. The search for secrets was not repeated.

The bound on the replay's search is right. The four files above now take 0.2 to 0.3 s each, on a machine of 8 cores. By reading: only
a match of the epoch counts as a damaged place, so zeros and an earlier epoch's records cost none, and records torn by a power cut
come after all that was synced. The price is that records after the 65th place are dropped with no log line, and the file is then
removed. That takes a damaged disk, and so counts as the loss of that one copy.

The last counts on the first write path were:

| Run | Commit | Hostile host: operations, acknowledged writes | Recorder: requests, acknowledged writes | Lost writes | Refused tenants |
|---|---|---|---|---:|---:|
| 225 s with ten power cuts, old and empty disks, and a partition | `6b1ddaa` | 1,118,937; 530,088 | 501,232; 280,041 | 0 | 0 |
| 235 s with ten power cuts, old and empty disks, and a partition | `dc75b43` | 1,166,961; 551,112 | 527,962; 295,107 | 0 | 0 |
| 270 s of partitions, a pause, and disks lost during restores | `2da2ebe` | 1,306,110; 613,873 | 539,953; 314,409 | 0 | 0 |
| One fleet on one machine, 5 hosts: 22 kills, pauses, clones, rewound and emptied disks | `2da2ebe` | 266,155; 126,709 | 111,203; 56,861 | 0 | 0 |

## The fifth check, of `a676677`

The write path, failover, expiry, hashes, shares and `keelbox run` were all new. A model that read none of the crates extended the recorder.

- A program's files and a hash are logs that only grow, so the old checker judges them. Each version of the hash has fields of its own.
- Expiry is judged by bounds on the client's clock, which needs no trust in `TIME`. Each key is written once, so no later write hides a
  key that came back. The checker allows 100 ms. In the last run no miss was answered before 29 ms after a key's earliest end, and no
  key was asked for and found more than 25 ms after a fixed time.
- The greedy tenant's own answers are not judged, and its neighbours may get `TRYAGAIN`, since faults run at the same time.

No run lost a write or refused a tenant. Four objections were raised, the first three by the hostile host:

| Build | Objection | Cause | Afterwards |
|---|---|---|---|
| `3dcae41` | Two reads took 25.6 ms with the ledger 30 ms away | The authors found that the added delay ran from a time read before a thread slept | Changed in `5e185fd`. It was one event in about 4 million operations and could not be reproduced, so later clean runs prove little |
| `3dcae41` | A neighbour's S3 connections were reset beside 4,000 stalled strangers | Probably the rule that closed the stranger who had sent the most | Changed in `a08c620`. The seed passes on `9319b87` and `a676677`, but a shorter replay had passed before the change too |
| `9319b87`, `a676677` | A neighbour's new S3 connections time out beside six greedy tenants | Not found. Both plays of the seed gave 14 errors in the third episode | **Open** |
| `a676677` | A restored value was not a prefix of the log | The recorder's mistake, below | The test was replaced |

The restored value had all 212 acknowledged writes, and then one that had timed out. That one was sent through a host that was cut off, which
delivered it just after the restore. A time-out means that a write may take effect at any later time, so no promise was broken. Letting the
checker skip such writes would also have excused a backup that held an unanchored one. So the recorder was made to give
the tenant a new secret before the restore (`cd953b2`). A review found that less strict too: it would hide a replayed or refused write that landed after a restore.
The recorder now restores twice. The first value may end with timed-out writes that the log lacks, each once and in their pipeline's order, which
a second review found missing. The second value, under a new secret, may not.

The same faults were then played again, with `cd953b2`'s recorder, and that run is the one in the evidence. The one before it had 1,072,126 operations of the hostile
host and 216,198 requests, with 611,535 acknowledged writes and no other objection.

The `greedy` fault once reported that a tenant had "booted again". By reading, that is a race in the check: it notes the generations after a
move, and does not wait for the later fence that drops the old holder. It did not recur in two plays of the seed.

Hosts and replicas shared machines this time, so no power cut hit all hosts and spared the ledger. Takeovers were not timed, and the search for
secrets was not repeated.

## The sixth check, of `bacb69b`

Witnesses, twins, cells, deadlines, the rewound ledger and mapped stores were new. A model that wrote none of them extended the check,
and [reviewed the code and the changed tests](review-of-witnesses.md).

- Every way to a replica now leads through a `keelbox delay` of its own. Pausing one cuts that link, and what was under way arrives afterwards.
- "One replica stops nobody" is checked with no time limit of its own: the fault lasts until a tenant has written, read and been audited.
- One tenant has a single writer, which audits each receipt at once. With more writers, a later anchor would cover for a missing one.
- A key may go 8 s late, where the checker allowed 30.

All runs were on one busy machine, with development builds, seven hosts and the ledger 30 ms away. Each ended with the whole ledger going
back, which refused the tenants as it should, and with `reinstate`. No other request was refused, no write was lost, and no answer was wrong.

| Code | Faults | Hostile host: operations, acknowledged writes | Recorder: requests, acknowledged writes |
|---|---|---|---|
| `49dec0a` | All 20 | 369,539; 168,356 | 130,989; 63,929 |
| `bd05648` | 21: twins, cuts, old and empty disks | 362,917; 169,490 | 119,282; 58,760 |
| `bacb69b` | All 20, twice, in 6 minutes | 696,458; 318,756 | 257,281; 123,591 |
| `bacb69b` with the first version of sending each anchor once | All 20 | 336,685; 152,568 | 123,059; 59,540 |
| `1039504`, which sends each anchor once | 11: most of the replicas', and the hosts' pauses and disks | 184,458; 84,480 | 67,764; 33,877 |

To see whether the new faults can fail, the check also ran once on each of three planted bugs:

| Planted bug | Result |
|---|---|
| `HeadReadCollectsNothing` | Caught: two audits lacked the receipt of the write just before. The hostile host saw nothing |
| `ReplicaTrustsItsDisk` | Caught by the first twin: the ledger lost anchors, and hosts refused their tenants |
| `OneWitnessCloses` | Not caught. It needs one owner cut off from the leader while another host fences, and here all hosts share their links. The simulator catches it |

**One run failed, and the product was not at fault.** After all links between replicas had been cut and mended, there was no leader for a
minute. The first guess was a ReadIndex that never returned. But the replicas' logs showed that no entry and no vote had passed between any two
of them, and in a second case the six relays were dead, by SIGHUP. They had been paused when the shell that started the run ended. The
check now says so if a relay has ended.

The fleet that 0.2.0 left in a power cut (`tests/clients/upgrades/0.2.0.tar.xz`) opens whole, also with its owner's disk lost. Without the hosts'
logs both its tenants are refused, so it does test their replay. It could not be made a century ahead, as 0.1.0's was: the ledger stores its
time, and would resume there. So it was made on a day in the past, and the test sets the nodes' and the S3 client's clocks an hour later. That also lets
some lifetimes end across the upgrade. In four mixes of old and new nodes, `status` and the logs named the other release as the cause.

## The seventh check, of `8cd172e`

Time by majority, disks' labels, removal on proof, eras, the volume's one cache, the rules for clients that retry and the floor of a full disk were new.
A model that wrote none of them added a fault or a rule for each. Most of these faults have a release or a build with the bug, so each of those was tried on it:

| New fault | On the code with the bug |
|---|---|
| A minority's two clocks race, crawl, stop or jump | 0.3.0: 278 keys went early, and 45 times two clients held one lock. The hostile host objected too |
| The ledger stalls under redis-py's own retries | 0.3.0: 12 writes landed whose caller was told `TRYAGAIN`, after the client had timed out and tried again |
| Every host starts on another's disk, with no label | 0.3.0: tenants stayed refused once the disks were back |
| A relayed `EXEC` is held back across a move | `225151e`: it passed the connection's next write, both times |
| Writes, stores and punches in one page | 0.3.0 passed. One thread does all three, so this finds no race; the volumes' storms do |
| Full disks; two twins in a group of five; a silent holder | Not tried on older code |

Two of them were too weak at first. Passing each disk to the next host by name left 0.3.0 a copy in every cell, so the disks now cross cells. And the rule for a
connection's order found nothing in all the runs of `225151e` below, though that commit has the bug. It took a fault aimed at it.

| Code | Run | Hostile host: operations, acknowledged writes | Recorder: requests, acknowledged writes | Violations |
|---|---|---|---|---:|
| `225151e` | Five machines, groups of three: 265 s of planned faults, then 160 s of random ones | 730,062; 338,560 | 166,687; 83,629 | 0 |
| `225151e` | The same machines and faults, groups of five | 705,194; 327,902 | 174,071; 87,124 | 0 |
| `225151e` | One machine, a group of three | 500,514; 233,399 | 176,296; 85,945 | **1** |
| `225151e` | One machine, a group of five | 623,286; 289,078 | 164,345; 78,757 | **1** |
| Before `ea755a8` | One machine, four groups of three | 564,056; 260,154 | 209,755; 101,137 | **8** |
| `494043c` | One machine, four groups of three | 562,582; 259,862 | 198,183; 97,154 | 0 |
| `494043c` | One machine, a group of five | 536,823; 249,784 | 201,484; 96,996 | 0 |
| `8cd172e` | One machine, four groups of three | 564,919; 264,609 | 228,726; 112,435 | 0 |

No write was lost in any. On the separate machines no node logged an error or panicked.

**Each violation was a right secret that got `WRONGPASS`.** The ledger had gone back to before the tenant was made, and a host with no copy had just started, so
no holder had told it yet. [The design](eras.md) had accepted that second, but the manual says that hosts refuse such a tenant, and a client takes `WRONGPASS` as final.
The check was left as it was. A host that has just started now asks the others first (`ea755a8` to `e1a4a18`).

**With no leader, one lifetime stops its whole tenant.** The manual said that most reads and writes go on. With every link between replicas cut, seven or eight of the
hostile host's ten tenants wrote nothing from about two seconds in until there was a leader again, plain writes included. The check's own tenant sends only plain
requests, so it had never shown this. No answer was wrong, and 0.3.0 also ends such a generation. The manual now says so. Turning the dated write away
before it runs might spare the rest; that was not tried.

The fleet that 0.3.0 left in a power cut (`tests/clients/upgrades/0.3.0.tar.xz`) was made as 0.2.0's was, and opens whole.

Not checked: a forked chain with `reinstate --keep`, zones, go-redis itself, a greedy tenant's neighbours, and the search for secrets. The separate machines were not
used again after the last fixes.

## Queues, scripts, messages and flushes, at `605eb053`

A model that wrote none of these added `apps.py` and `apps_check.py`. Each script adds its id to a stream, so the final stream replays every balance that anyone saw, and names every message that may be heard.
Each flush leaves a mark, which shows whether an unanswered one took effect. All disks lie on one ext4 image, so a power cut drops unsynced bytes, which `kill -9` does not.

| Run, on a busy machine | Faults | Acknowledged | Violations |
|---|---|---|---:|
| `local_faults.py` | 31 | 366,715 writes of the hostile host, and 240,398 of the recorder | 0 |
| `apps.py` | 17, five of them with a power cut | 56,540 pushes, 56,553 blocking pops, 17,809 transfers and 1,039 flushes. Subscribers got 35,480 messages | 0 |

The new checker caught all 132 planted lies. It does not check that a move loses no message, or the order in which waiting clients are served.
`strand_riders` aims at a boot from cargo, but the run did not count riders or such boots.

## Lost replicas, rolls and early answers, at `4e91cf24`

### Two runs of `apps.py` with no verdict, on `972f8107`

- **The injector got EIO** as it mounted its image again after a power cut. The traceback was not kept. Other jobs were making mount namespaces at the time, and each copies every mount.
  A trial on a small image showed the effect: with one such namespace alive, the image comes back as the same dead filesystem, and with none it is sound. The image now has a namespace of its own (`fcdc2629`).
- **The ledger waited for its operator** after one lost disk, since a replica's restored folder had never been synced. That was the product's fault: [B317](bugs/B317-restored-replica-was-not-synced.md).

### What was added

A model that wrote none of the product listed the new promises from the manual, and added `runbook.py`. [The evidence](../docs/internals/evidence.md#the-independent-check) has the list.

- **An early answer needs no new checker.** Each thing that a program hears is a *sight*: the length and hash of a log that only grows. A sight that is printed, remembered or stored counts as a read of any age,
  so it must be a prefix of the final log. Ordinary clients write that log too, so the programs hear writes that are not yet anchored. The check fails if its aimed fault restarts no program.
- **A forced ledger gets its own tenants and load**, after the other loads have ended, since it may undo a new secret or keep a failed write. Only a write that failed between the loss and the order may appear.
- **`keelbox dev` makes no spares, and locks its folder.** So the check stops it, and describes the fleet to `init`, before it replaces a replica.

### Results

All ran once, on a development build, side by side on 16 cores with a load average of 150 to 300.

| Run | Faults | Acknowledged | Violations |
|---|---|---|---:|
| `apps.py`, 142 s | 17 | 34,473 pushes and as many pops, 11,494 transfers and 586 flushes. Subscribers got 22,818 messages | 0 |
| `runbook.py`, 282 s | 7 orderly stops, and 10 others | 52,180 writes of the hostile host and 32,014 of the recorder, 3,931 of those through programs. 31,977 sights | **1** |
| `runbook.py --replicas 5`, 290 s | 9 orderly stops, and 10 others | 54,033 and 35,041 writes, 4,492 through programs. 35,602 sights | 0, by the amended rule below |
| `local_faults.py`, 628 s | 31 | 385,685 writes of the hostile host, and 267,713 of the recorder | **1** |

No write was lost in any.

**The violation of `runbook.py` was an error that the manual did not name.** An S3 download that was sent to a stopping host got a 503, `FENCED this host is stopping`. The manual named only uploads. The host does that on purpose, since
S3 clients try again by themselves, and nothing was lost. The manual now says so, and the rule allows that error at that host alone. Two more lies are planted beside it: the same error at another host, and another error at that one.
The same record then has no violation, and all 47 new lies are caught.

**The violation of `local_faults.py` was a failed connection before any fault, and most likely the recorder's mistake.** It hit an upload in two parts, which goes to another host after each part. The record named only its first host, which had
taken a login half a second before. One of the addresses on offer is the clone's, where nothing was listening, and two other requests failed there in the same way within a second. The record cannot prove which address it was.
The recorder now names the host of the step that failed. No rule changed, and the run was not repeated.

Not checked: a forced ledger with a choice left to the operator (`--keep`, `--without`) or just after a move, several groups, a roll between two releases, `keelbox exec` and `keelbox restart`.
`runbook.py` kills processes, and drops no unsynced write. Its lies are planted in the record; it was not run on a build with a planted bug.

### Restarts that seemed to have no cause

A later `runbook.py --replicas 5` exited with 1 and no loss. Three programs started 0.02 to 0.17 s after a fault's recorded end, and `strand_early_answers` seemed to have stranded nothing. That record was not kept.

The checker was wrong. It dates a restart by the new program's first line, and ends a fault once `status` shows a whole fleet, which waits for no program. In a trial of ten kills and ten strandings on a busy machine, all 55 restarted programs had fallen silent within 0.4 s of their fault's beginning.
None restarted twice. Their first lines came 1.3 to 5.9 s later, and one of those 0.5 s after its fault's end.

A start now also records when that program last spoke. It may come up to 2 s after a fault's end, but only if the program has been silent since before the fault was undone. Two lies are planted beside that: a program that spoke later, and a start that came later.

A model that had not written that rule found one gap: it also excused a program that had died before the fault. The last line must now be from at most 1 s before the fault began, and a third lie checks that.

One full run with that rule lost no write, and caught all 57 lies. It still exited with 1, for [B597](bugs/B597-an-upload-timed-out-in-a-stop.md).

## Administrators, the API, suspension and credentials, at `8a38a7ef`

A model that wrote none of these listed their promises from the manual and the project's goals, and added `service.py`. It read the code only to explain what the check had found.

### The method

Every request names the secret that it used, and every order is recorded too. The orders' times then give each request one of three verdicts: it must fail, it may fail, or it may fail only for a fault.
The last matters as much as the first, since a fleet that turned everyone away would pass without it. The data are logs and sets that only grow, so the old checkers judge them.

A random fault seldom falls between a revocation and the node that would miss it, so eight of the eleven are aimed. Clients of two tenants connect to every host, and each tenant starts a run.
One credential is then revoked, the other tenant suspended, and an operator revoked, and all three keep trying. Meanwhile one of these happens:

- The owner is paused, cut off from every node, or killed and emptied, and so misses the orders. Or a replica is cut off.
- Every node is killed, and the owner and the ledger's leader come back on disks from before the orders. Or a clone starts on such a disk.
- Both tenants are restored from earlier backups. Or, once the other loads have ended, the whole ledger goes back and is reinstated.

The other three are a clone on the same disk, a paused replica and an emptied one. One of the API's two processes is killed every few seconds throughout.

| Promise | How the record is judged |
|---|---|
| After `credential revoke` or `rotate-secret`, no host serves that secret | Nothing sent later succeeds, and no such write is in the final data. That covers open connections, presigned URLs, forms, runs, and messages published later |
| After `suspend`, no host serves the tenant | The same, until `resume` is sent |
| Their connections close, and their runs exit with 75 | In each aimed fault, for a silent subscriber on every host, and for two runs |
| Both hold through a rewind, a clone, a restore and a reinstatement | The aimed faults |
| Suspension keeps the data and secrets, and a revocation ends only its own secret | Every acknowledged write is read back, and every read is fresh. A secret that holds never gets `WRONGPASS`, `SUSPENDED` or `NOPERM`, and gets other errors only in a fault or a move |
| A read-only credential reads, and changes nothing | Besides the usual writes it tries 13 Redis commands and six S3 calls. The keys, buckets, uploads and CORS rules are counted at the end |
| A secret can change with no outage | One run with `--secret-file` must outlive every change, and a connection goes over with `AUTH` |
| A form is a write like any other, within its policy | Its bytes are read back. One with another key or a byte too many stores nothing |
| An administrator does only what its role allows | Each role tries 13 orders. Any beyond it gets `forbidden`, and leaves no tenant and no line in the audit |
| A viewer or provisioner learns no existing secret | None is in its replies. A second provisioner sends the first one's name and key |
| A revocation of an administrator holds from the command's exit | For the first `admin` too, and with `--with-issued`. Without that, those it has issued must go on working |
| `audit` says who ordered each change | By label, kind and detail, in both directions |
| One idempotency key gives one tenant | Three copies of a request race through both API processes and the command line, and are repeated later. They get one secret, then none after a rotation, and `refused` after a deletion |
| Bad input to the API names its field, and changes nothing | Four kinds of bad sign-up |

Not checked: a real browser, preflights, public certificates, old bundles, upgrades, `--link` and `--serve` with a read-only secret, a clone or recovery of a suspended tenant, the API's limits, and speed.
It kills processes, and drops no unsynced write. Its lies are planted in the record; it was not run on a build with a planted bug.

### Results

The fleet had four hosts, and three replicas in two groups. These are all the runs that reached a fault's end, on a development build, on a machine with a load average of 45 to 115.

| Run | Events | Acknowledged writes | Requests that had to fail | Objections |
|---|---:|---:|---:|---|
| First | Not judged | | | It stopped at its sixth fault, on [B630](bugs/B630-an-idle-tenant-stayed-with-a-dead-clone.md) |
| Second, 224 s | 57,714 | 13,091 | 26,045 | One, about the audit |
| Third, 191 s | 71,564 | 15,546 | 35,035 | Three, about the audit |

No write was lost, and nothing that had to fail succeeded. The rule for the audit was changed after each of the last two runs:

- It first wanted a line for every order that succeeded. But an order that overlaps another, and finds its result there already, makes no change. The rule now matches each line's kind and detail, which it had only counted.
  On the one tenant that several administrators suspend and resume at once, those two orders need no line.
- Two rotations that overlapped were given the same new secret, from one fence. So each new secret needs a line by one of those who got it.
- After the ledger went back, the audit lacked the suspension and the revocation, though both held. That is a limit, which the manual did not state: [B631](bugs/B631-audit-forgets-who-ordered-a-lost-change.md).

The third record then has no violation, and all 56 planted lies are caught.

Another model then judged those three changes:

| Change | Verdict |
|---|---|
| Suspensions and resumptions need no line | Too loose: it excused all 109 on that tenant. **One is now excused only if the tenant may already have been in that state** |
| Rotations share a secret | Right if they overlap, since each reads the head first and waits for another secret. But nothing checked the overlap. **No reply from before a rotation was sent may now have its secret.** A reinstatement could break that: [B650](bugs/B650-a-rotation-gave-a-reinstated-secret.md) |
| A reinstatement stands in for lost lines | Right. It excuses only the two orders that the ledger lost, and their effects are still checked |

## Tests that were changed after they failed

The verdicts are model-labelled. "Draft" means that the failing version was never committed, so only the present test
could be judged, against what it claims.

| Test | The change | Verdict |
|---|---|---|
| `each_copy_explains_itself...` | Empties the mirrors' whole disks | Right, as strict. Their journals were good copies. The assertions are the same |
| `test_a_pipeline_sent_whole...` | Retries off, and a time-out of 60 s for 5 | Retries off is stricter. The longer time-out was not needed: the test takes 0.7 s. **Back to 5 s.** It fails with its fix undone |
| `test_a_download_that_meets_a_bad_block...` | Damages one segment, not all | Right for one copy. With three it passed even if the damage was never met. **Now damages every segment, and checks the repair** |
| `test_a_cut_off_upload...` | Two cases in one test | As strict: the same sizes and both routes, in one time limit |
| `every_replica_moves...` (draft) | `--via` for the last replica | Right. No address in its bundle is alive, and the guide states that limit |
| The planted `ReplicaTrustsItsDisk` | Also skips the check of starts | Right. That check rests on the question that the bug skips. Seed 4 catches it by a real loss: the head goes back to version 110 |
| `bytes_whose_sync_failed...` | Claims them after writing them again | Stricter: adds a failed rewrite and a power cut |
| `an_upload_keeps_its_space...` (draft) | Its assertion on space | Strict: no segment may be left |
| 2,000 writers (draft) | 2,400 records for 24 | Right. The checker had given up, and fewer overwrites hide fewer losses. Contention is left to the random seeds |
| The full disk (draft) | Writes until one fails | Right, as the ballast makes room. But it retried the read and the delete. **Both must now work at the first try** |
| The clone race (draft) | Accepts `FENCED` | Right only if that clone had won first, and it would have passed with no race lost. **Now checks both** |
| The model without former holders | Expects a refusal, not a loss | Right. The search stops at the shortest counterexample, and the design is held to both properties |
| Two flaws dropped from the mirror model (draft) | They had no counterexample | Right. The code keeps both rules, which the model therefore does not justify |
| "One disk at a time" | A copy about to be dropped is no repair | Right, but narrower. A second loss is covered only once `status` counts the copies again |
| The bounds of the R19 model (draft) | Small in the tests | They catch all five flaws. 2 campaigns, 1 entry and 3 restarts were also searched: 7,694,676 states, none a counterexample |
| Faults on every copy, and the demo | Also rewind or remove `journal/` | Right, and harsher on the neighbours. They still demand `REFUSED` |
| `a_host_that_stays_dead...` (draft) | Kills a host that holds a copy | Stricter: it asserts that the host has segments |
| `a_mirror_replays_its_journal...` (draft) | Idle files are empty, not absent | Right. It is the documented format, and the copy must still survive a power cut |
| `a_create_that_tries_again...` (draft) | Resets the connection | Right. It fails with its fix undone |
| `removal_spares_another_tenant...` | Removes in two steps | As strict: the same assertions |
| `a_fleet_from_a_file...` | Replicas listen on their own address | Right: the same checks, on the shape that had the bug. A moved replica with `--advertise` is left to the ledger's test |
| `a_bad_dead_block_does_not_keep...` | Its set-up moved into a function that another story shares | As strict. The same steps and assertions, and the run's fingerprint is the same before and after, under all three schedules |
| The ledger tests' `damage` | Flips the middle of a file's written part | Right, as strict. The zeros after a log hold nothing. Tests fail if a frame's check is skipped, or if a lone replica accepts damage. The zeros had also blunted the simulator: in 1,000 seeds, 43 of its 97 blows to a log fell on them. **It and the hostile host now aim at the written part**, and 98 of 98 land |
| `a_bad_dead_block_on_the_only_mirror...` | Fills the tenant again until there is a dead block | Right, and stricter: it needs one under every schedule, not under any. With its fix undone it fails with `REFUSED` |
| Random damage, in the simulator and the hostile host | Aims at a file's written part | Right: a blow to the zeros tested no recovery. But narrower, as almost nothing damaged the zeros any more, and the ledger's store tests passed with a stray bit there taken for damage. **`damage_to_the_zeros_after_a_log...` now flips and cuts at each of them**, and fails on that flaw. The simulator cuts them short where it used to skip a flip |
| `the_scrub_reports_a_bad_live_block...` | Seeded names, and every segment in turn | Right, and stricter. The old test failed 5 of 400 runs, each time on its own count of dead blocks. The new one has the same assertions, and met 271 live and 62 dead blocks in each of 5 runs. It fails if the scrub skips the first segment, does not check live blocks, or does not condemn a segment |
| `damage_to_the_zeros_after_a_log...` and the simulator's cut of the zeros (`0044f7b`) | A new test, and a blow that did nothing now cuts | Right, and stricter. No assertion, limit or seed changed, and the simulator draws the same random numbers for a blow. The new test alone of the store's tests fails if a stray bit in the zeros, or a run of zeros shorter than a frame's head, is taken for damage. In 400 seeds, 52 of 361 blows now cut zeros where they did nothing, and no seed fails. The simulator still flips no bit there |
| `a_retried_restore_does_not_erase_later_writes` | Moved to the stories of restores, whose helpers it shares | Its check of the records was as strict, but it had become weaker in two ways. It retried a write until the tenant was served, so a retried restore could have interrupted the tenant unseen, and it named the host, so it no longer tried the default. **It reads at the first try again, and names no host.** Another model read that edit (`73f85bf`) against the version at `455c7dc`: as strict. The seed, the fleet, the steps and the wait are the same, each restore is tried once, and the keys must be exactly the backup's and the later write's. Only that write's name differs, record 3 for record 2. It was not run for this verdict |
| The image of `apps.py` | Mounted in a namespace of its own | As strict, by reading. Every node and load starts inside that namespace |
