# The journal

One page for each design decision: the problem, the options with their numbers, why one won, and the guesses that were wrong. Pages
are written at the time and kept as they were, so their figures and commits are of that time. Some that were written after `fd4e689d` say 0.9.0 and level 9 of what became 0.10.0 and level 10. [The docs](../README.md#documentation) say
what is true now, and [the architecture page](../docs/internals/architecture.md#the-rules) states the numbered rules.

## The chain and the write path

| Page | Decision |
|---|---|
| [fences-share-slots](fences-share-slots.md) | A fence takes a slot in the chain. Kept beside it, a fence loses writes |
| [anchors-in-flight](anchors-in-flight.md) | A tenant's anchors do not wait for one another, which keeps the p99 to one round trip |
| [host-log](host-log.md) | One log and one sync for all the tenants of a host |
| [committer](committer.md) | One task takes all of a host's writes from memory to the ledger, in batches that follow the load |
| [tick](tick.md) | One pace for a host, in place of three queues, and what it gives on a fleet |
| [crew](crew.md) | One thread runs the write path until the load needs more. Its threads take turns to watch the sockets |
| [bursts](bursts.md) | A burst is sealed on up to three threads, and threads are woken one at a time. A wrong guess about `SET` |
| [host-cost](host-cost.md) | A cell's hosts share their syncs, and a busy tenant rides through a burst. Where the rest of a host's time goes |
| [wake-ups](wake-ups.md) | A request's sleeps, calls, timers and allocations by cause. A quarter of the sleeps were needless, and removing them saved under 1% |
| [fewer-batches](fewer-batches.md) | The holders' batches are spaced by their answers, two longer waits that lost, and an idle host's counts |
| [crowded-paths](crowded-paths.md) | Telling a crowded path from dead holders |
| [crowded-trunks](crowded-trunks.md) | A relay slows its own trunks |
| [jammed-paths](jammed-paths.md) | A path to the ledger that is jammed is told from a dead one |
| [boots-in-turn](boots-in-turn.md) | Boots take turns, at the pace that the path to the ledger carries |
| [repairs-take-turns](repairs-take-turns.md) | New copies and returns take turns, and yield to clients |
| [riding](riding.md) | Small commits ride to the ledger with their anchors, and holders sync in batches that follow the round trip |
| [riding-on-72-hosts](riding-on-72-hosts.md) | What riding gains on separate machines, with one group and with two |
| [the-fleets-tail](the-fleets-tail.md) | What holds the p99 on 72 and 300 hosts, paces that gained nothing, and folds that came all at once |
| [a-replicas-wait](a-replicas-wait.md) | A witness overlaps any slow sync and answers collections in pages, and why its cores follow the gap |
| [riding-proof](riding-proof.md) | A boot reads the cargo unless its own copy is known to be synced. What the models, the simulator and the hostile host showed of riding |
| [two-holders](two-holders.md) | A commit is durable on any two holders, and goes to both mirrors at once |
| [host-capacity](host-capacity.md) | Tenants' tasks are polled from the fair queue, and each tenant has one lock |
| [disk-bytes](disk-bytes.md) | Where the disk's bytes go, and what makes a bulk load even |
| [background-io](background-io.md) | Checkpoints, cleaning and removals work in small steps, so that syncs do not queue behind them |
| [links-and-memory](links-and-memory.md) | No huge pages for the whole heap, and no paced congestion control between nodes |
| [region-syncs](region-syncs.md) | A sync for each region, not `syncfs`. Replaced by the host's log |
| [narrow-links](narrow-links.md) | Cargo has a budget from what each link delivers, and a full link carries only the newest anchors |
| [late-processors](late-processors.md) | A queue counts only if it rises in steps, and spreading that finds no loss ends |
| [ready-links](ready-links.md) | Jitter that passed for a queue, links that are ready before the first loss (a patch), and why the tick stays as it is |
| [path-to-the-witnesses](path-to-the-witnesses.md) | Several TLS links to each replica and a repeat, so that a lost packet holds up nothing behind it |
| [links-that-stayed-paced](links-that-stayed-paced.md) | Why spreading over several links cost a clean path 10 ms |
| [quic-datagrams](quic-datagrams.md) | QUIC datagrams with parity hide random loss in the simulator, but lose on narrow paths. Built and not taken |
| [one-pipeline](one-pipeline.md) | One machine and one ring for a tenant's commits, and why a tick does not share one signature |
| [more-committers](more-committers.md) | Committers come and go with the load, and how a busy tenant moves between them |
| [short-tick](short-tick.md) | A shorter tick for a light load |
| [arrival-order](arrival-order.md) | A young backlog is served in order of arrival, with a credit for each tenant |
| [trunk-frames](trunk-frames.md) | A trunk is one stream of frames, with no task for each tunnel |
| [trunks-at-rest](trunks-at-rest.md) | A relayed request is one message each way, and an idle trunk rests |
| [guided-builds-and-huge-pages](guided-builds-and-huge-pages.md) | What a guided build and a fixed run of huge pages each gain |
| [joined-puts](joined-puts.md) | Where mirroring's time goes, and a joining of commits that gained nothing |

## The region

| Page | Decision |
|---|---|
| [region-tree](region-tree.md) | A plain copy-on-write tree, not a write-buffered one. Later given sorted runs |
| [region-runs](region-runs.md) | Sorted runs above the tree, so that a random write into a large tenant does not cost a leaf |
| [region-churn](region-churn.md) | A brake on writers, and sweeps that take the runs along, keep a region near its fresh size |
| [region-cold-reads](region-cold-reads.md) | The cache keeps a run's filters without their branches |
| [scrub-share](scrub-share.md) | The scrub gets a tenth of the disk's time, and the oldest pass goes first |
| [disk-budget](disk-budget.md) | Work at the disk is limited by depths that are cut when the log or a read is late |
| [region-values](region-values.md) | Leaves hold short values, and point to the others |
| [store-failures](store-failures.md) | What a failed sync, a damaged log and a full disk may cost |
| [full-disk-invariant](full-disk-invariant.md) | A floor of free space is kept for deletes and their cleaning |
| [real-filesystems](real-filesystems.md) | A quota that the free space does not show is learned from a failed write |
| [restart-work](restart-work.md) | A restart reads the head's newest checkpoint in place of every file |
| [fewer-writes](fewer-writes.md) | Folders are synced together and later, and chores wait longer on a crowded host |
| [fewer-reads](fewer-reads.md) | Five cold reads in six are `GET`s'. Chores read in pieces, and a pipeline's keys side by side |
| [reads-beside-the-trip](reads-beside-the-trip.md) | A full cell's slowest writes, traced. A cold value is read during the ledger's trip, and why `SET` is still not blind |

## Mirrors and failover

| Page | Decision |
|---|---|
| [mirror-shipping](mirror-shipping.md) | A mirror is sent whatever bytes it lacks, so live commits and catching up are one path. Its journal and lazy second copy have been replaced |
| [mirror-model](mirror-model.md) | What a model of mirrors, healing and moves showed about their rules |
| [placement](placement.md) | No master: owners offer tenants, and mirrors are chosen on a ring. Cells have replaced the ring |
| [planner](planner.md) | One pure planner judges tenants by cohort, and weighs a copy against its host's return |
| [cells](cells.md) | How hosts find their cells with no master, and what cells cost in a failover and a refill |
| [pair-links](pair-links.md) | One link for each pair of hosts, and the gap between its messages. The tick has replaced that gap |
| [leftovers](leftovers.md) | A copy is removed only on proof, and a disk names its host |
| [trunks](trunks.md) | Relayed connections share a few links |
| [tenants-on-a-host](tenants-on-a-host.md) | A host's memory limits its copies, and a failover's cost grows in proportion |
| [a-million-tenants](a-million-tenants.md) | Idle tenants stay served, and every loop, takeover and boot follows the busy ones |
| [failover](failover.md) | A takeover follows evidence from two observers, not a fixed silence |

## The ledger

| Page | Decision |
|---|---|
| [ledger-recovery](ledger-recovery.md) | How a replica that distrusts its disk fits on a Raft library that trusts it |
| [ledger-groups-of-five](ledger-groups-of-five.md) | A starting replica waits for all its peers in a group of five too |
| [ledger-twins](ledger-twins.md) | A start takes two rounds, since a replica and its replacement could each form a majority |
| [excusing](excusing.md) | The running members excuse a dead one, so that no start waits for it. After a power cut the operator gives it up |
| [witnesses](witnesses.md) | Anchors are published without the leader. The first build lost to Raft, and why the last one wins |
| [witness-model](witness-model.md) | What a model of witnesses covers, and why the code may differ from the first design |
| [witness-loop](witness-loop.md) | A witness has a thread, a table and files of its own, and asks for a gap by what it measures |
| [flat-witness](flat-witness.md) | A witness keeps one row for each tenant and a trail, and Raft takes only heads |
| [cargo-in-the-ledger](cargo-in-the-ledger.md) | A row is an anchor and its parcels, whose number is the word. The pipe does the resends |
| [majority-time](majority-time.md) | The time is what a majority says, so lifetimes need no leader |
| [eras](eras.md) | Only the operator ends a dispute with the ledger, by raising the tenant's era |
| [rewound-ledger](rewound-ledger.md) | Hosts remember published heads, which proves that a ledger has gone back |
| [forcing](forcing.md) | A forced ledger makes each tenant's next fence hear every holder, and `reinstate` keeps the commits that it finds |
| [review-of-logins-and-forcing](review-of-logins-and-forcing.md) | Logins that skip a confirmation and the changed harnesses held. A forgotten move lost a write, and no longer does |
| [spare-bundles](spare-bundles.md) | A higher serial in a spare's certificate shuts a replica's old machine out, with no order and no quorum |
| [deadlines](deadlines.md) | An anchor's deadline bounds the gap between dating a write and deciding it |
| [ledger-history](ledger-history.md) | Locked history is kept in sorted files that are written once |
| [ledger-log-gap](ledger-log-gap.md) | Each file of the Raft log names the length of the one before, and the simulator interleaves syncs |
| [ledger-time](ledger-time.md) | The fleet's time comes from a majority of the replicas' clocks, and never goes back |
| [ledger-speed](ledger-speed.md) | How many rounds a leader has under way, and why elections are our own |
| [ledger-failures](ledger-failures.md) | A leader that is killed, hung or out of the hosts' reach is replaced on evidence |
| [starting-groups](starting-groups.md) | A starting host reads only the groups that its disk points to |
| [ledger-links](ledger-links.md) | A host keeps links only to the groups that it needs, and paces them by the queue that it measures |
| [stamps](stamps.md) | Each commit says how far the ledger had got, so holders can show what it has lost |
| [archives-in-the-ledger](archives-in-the-ledger.md) | The ledger, and not the hosts, remembers which archivers run and how far each archive has come |
| [taking a drain back](taking-a-drain-back.md) | A tenant whose fence is late goes on under its old generation |
| [warrants](warrants.md) | Only a machine that an operator has appointed replaces a replica |
| [witness-lanes](witness-lanes.md) | A witness keeps its second sync, since one cannot notice a lost flush. Each append has files of its own |
| [noticed-rewinds](noticed-rewinds.md) | A ledger that lacks an entry which a host has heard forces itself, and only once |
| [ledger-ids](ledger-ids.md) | Each ledger has an id in its certificates, and every later machine needs a warrant |
| [the-wait-for-hosts](the-wait-for-hosts.md) | A group that has started hears its hosts before it serves anybody, for 3 s at most |
| [remembering-heads](remembering-heads.md) | Every answer of a host's `heads` can be "unread". How damage is told from a torn tail, and when "no effect" is certain |

## Records and files

| Page | Decision |
|---|---|
| [databases](databases.md) | Each database has its own key spaces, and a large flush swaps them for spare ones |
| [redis-semantics](redis-semantics.md) | Where Keelbox differs from Valkey: a failing `EXEC`, cursors, and clients that do not read |
| [one-conversation](one-conversation.md) | One machine holds a Redis client, and its owner only runs typed batches |
| [waiting-and-messages](waiting-and-messages.md) | A blocking command is a series of attempts, and a new owner keeps its first messages |
| [clients-that-retry](clients-that-retry.md) | No answer leads a stock client to apply a write twice |
| [redis-speed](redis-speed.md) | A pipeline's commands share one transaction, and little is done under the tenant's lock |
| [collections](collections.md) | Lists, sets, sorted sets and streams: one header, members apart, and no scan behind a pop |
| [cost-of-a-conversation](cost-of-a-conversation.md) | Trunks join the crew, a turn takes no shared lock, and late scripts try again as short work |
| [cost-of-collections](cost-of-collections.md) | `ZADD` and `LPOP` wait for their tenant's lock: less is now done under it, and smaller nodes and reading ahead gained nothing |
| [scripts](scripts.md) | Lua runs in a few shared sandboxes, waiting for one counts as work, and random programs showed that its library miscompiled |
| [expiry](expiry.md) | Keys expire by a clock that the host can delay, mostly with no extra round trip |
| [file-layout](file-layout.md) | Large extents for streams, with small writes as patches over them |
| [s3-front-end](s3-front-end.md) | Every S3 answer waits at the gate, and options are allowed by name. Partly replaced by the next |
| [s3-one-parse](s3-one-parse.md) | An S3 request is read once, and its signature is checked on that reading |
| [browsers](browsers.md) | One derived key serves a public certificate on every host, and a preflight that names no tenant is judged with the request that follows |
| [object-dates](object-dates.md) | The first rule for objects' dates, and how a write keeps to its signature's end |
| [dates-in-one-trip](dates-in-one-trip.md) | An upload is dated at its start, from the time last heard, and its header is rounded down |
| [presigned-restrictions](presigned-restrictions.md) | A presigned request with an unsigned restriction is refused |
| [door](door.md) | Strangers take turns by address, so that a flood of logins starves no neighbour |
| [shares](shares.md) | A tenant's work and memory are counted as they are used, not predicted from the request |
| [subscribers-and-gaps](subscribers-and-gaps.md) | A subscriber that may have missed a message is closed |
| [lua-libraries](lua-libraries.md) | Lua's libraries are our own, on `rilua`'s machine |
| [forced-charges](forced-charges.md) | Which charges of memory are forced, and what bounds each |
| [s3-calls-run-once](s3-calls-run-once.md) | Each S3 write stores its SDK's id, so that a repeat gets the first answer |
| [keeping-pace-with-dead-data](keeping-pace-with-dead-data.md) | Bulk writers wait while the sweep of dead data is behind. Larger steps failed |
| [sessions](sessions.md) | A relayed write runs once through a failover, by numbers that each commit records |
| [reconnect-storm](reconnect-storm.md) | The turn of a client that has gone passes to the newest |
| [connect](connect.md) | One trunk from the program to the owner, the order of writes across closes, and why the owner's certificate is pinned |
| [previews](previews.md) | A read's reply goes ahead to its relay, so that a failover fails no read with a write behind it |
| [counting-a-pause](counting-a-pause.md) | The round trips of a kill, a reload and a lost zone, and a fence that confirms the logins which waited for it |
| [one-thread-for-a-busy-tenant](one-thread-for-a-busy-tenant.md) | Writes that read first run on one thread when they collide |
| [overload](overload.md) | A flood's backlog is refused by age, and a bulk load's is not |
| [overdue-turns](overdue-turns.md) | Answering in time whatever the share, and what refusing costs a flood |
| [tenant-limits](tenant-limits.md) | Turns are booked at the owner, for every front end |
| [what-clients-see](what-clients-see.md) | Who counts a request, how tenants are named in metrics, and `CLIENT LIST` |

## Programs

| Page | Decision |
|---|---|
| [volume-protocol](volume-protocol.md) | The client runs POSIX and sends numbered changes. The owner keeps only rows and bytes |
| [volume-mount](volume-mount.md) | FUSE's threads and caches, and the size of an extent |
| [volume-caches](volume-caches.md) | Writes bypass the page cache, and mapped stores are collected before each barrier |
| [volume-one-cache](volume-one-cache.md) | A file has one cache, the kernel's. This replaces the design before |
| [volume-kernels](volume-kernels.md) | Which tests of volumes have run on older kernels |
| [program-speed](program-speed.md) | Where a program's time goes: each call is a wake-up |
| [volume-small-writes](volume-small-writes.md) | A small write is two calls, and why it cannot be one |
| [output-gate](output-gate.md) | Output is delayed but not slowed, and a close counts as output |
| [early-answers](early-answers.md) | A tenant's programs share one gate. A position is only a generation, and a planned end leaves a mark |
| [held-output](held-output.md) | Room for held output, stopping a stalled run, and deleting a large volume |
| [sandbox](sandbox.md) | The machine is shown through overlays, so that its sockets and pipes lead nowhere |
| [images](images.md) | Container images, Unix sockets, and a volume that must exist |
| [home-and-scratch](home-and-scratch.md) | A program's home is a second root of its volume, and the machine's files are read-only, behind Landlock where it works |
| [exec-restart-and-names](exec-restart-and-names.md) | Jobs are forked inside the sandbox, a restart waits at the gate, and each name has a loopback address |
| [breaking-early-answers](breaking-early-answers.md) | What was tried against early answers, jobs, restarts and names, and what held |
| [volume-fixes-cost](volume-fixes-cost.md) | What the fixes of volumes in 0.5.0 cost |
| [a-filesystem-for-the-secret](a-filesystem-for-the-secret.md) | A run's secret lies on a filesystem that the sandbox leaves out |
| [a-jobs-status](a-jobs-status.md) | A job's status is 0 only on proof |
| [one-way-to-kill](one-way-to-kill.md) | A run stops processes, resets their sockets, and only then kills them |
| [a-cut-input](a-cut-input.md) | An input that a signal may have cut never ends for the program |
| [ends-that-prove-delivery](ends-that-prove-delivery.md) | Status 0 needs one of a list of ends |
| [room-that-was-given](room-that-was-given.md) | Room that a volume was given stays given |

## Operating

| Page | Decision |
|---|---|
| [operator-commands](operator-commands.md) | A command names the generation that it was asked against, so it is safe to repeat |
| [api](api.md) | The API dials the nodes with its caller's own credential, and an idempotency key leaves a mark in the tenant's fences |
| [keys-for-holders](keys-for-holders.md) | A key for each tenant that only its holders get, in boxes that its fences carry |
| [known-fences](known-fences.md) | Boxes made a restart twice as slow, until a host was no longer sent the fences that it has |
| [rekeying](rekeying.md) | A rekey changes the key for data and secrets, and the first key goes on signing |
| [deploying](deploying.md) | Restores through the API, and the files to deploy |
| [administrators](administrators.md) | A roster of signed decrees says who may administer, so issuing needs no offline key, and a revocation survives any rewind that one host notices |
| [tenant-credentials](tenant-credentials.md) | Suspension and credentials are part of the fence, so the reply gate enforces them with no message or timer of their own |
| [levels](levels.md) | Two releases share a fleet by one number that only the operator raises, and a test reads the source for changed shapes |
| [tails-in-failures](tails-in-failures.md) | Which writes are slow in a roll, a failover and a first login, and why heads are read again in small pages |
| [rolling-restarts](rolling-restarts.md) | What a roll costs clients, and why only a library that names itself is closed at once |
| [reloads](reloads.md) | A successor takes the ports and the tenants, and the old process relays. Why SIGTERM still holds replies back |
| [sick-hosts](sick-hosts.md) | A starved host is judged by a timer's lateness beside its cell's, and a relapse doubles its wait |
| [archive](archive.md) | Segments are archived as they are, and a recovery seals each frame again under a new key |
| [restore-and-backup](restore-and-backup.md) | A backup is the region's ciphertext, and a restore needs the tenant's consent and two copies |
| [wrong-ports-and-old-bundles](wrong-ports-and-old-bundles.md) | What stops a host that swaps its ports, keeps an old bundle, or returns after it is revoked |
| [names-and-units](names-and-units.md) | Credentials and counts are bound to what they are for, and a quantity may mean only one thing |
| [usage-counters](usage-counters.md) | Counts for billing are kept in one small file on each host |
| [local-fleet](local-fleet.md) | How `keelbox dev` reserves ports and leaves no orphans |
| [late-orders](late-orders.md) | An order acts at most once, and never over a later one |
| [archive-manifests](archive-manifests.md) | What a model of the archive's manifests showed |
| [reserving-ids](reserving-ids.md) | A clone's id is reserved in the ledger before it writes a byte |
| [small-enclave](small-enclave.md) | One keyring, a smaller program for hosts, and S3 without `s3s` |
| [names-and-ids](names-and-ids.md) | Every order can name its tenant's id, and for a day after a name is used again a deletion must |
| [whole-rounds](whole-rounds.md) | An archive's round is whole only with the tenants that no host serves |

## Checking

| Page | Decision |
|---|---|
| [simulator](simulator.md) | The production code runs on one thread, with a seeded disk, network and clock |
| [costs-and-idle-clocks](costs-and-idle-clocks.md) | A write's budgets had measured the simulator's idle clocks |
| [ci-speed](ci-speed.md) | Which tests can share cores, and which cannot |
| [history-checker](history-checker.md) | How a history of millions of operations is checked, when many have no known outcome |
| [hostile-host](hostile-host.md) | Planted bugs on real processes show that the hostile host can fail |
| [greedy-tenant](greedy-tenant.md) | Abuses are generated as data, and judged by a quiet neighbour |
| [runs-of-the-checks](runs-of-the-checks.md) | The newest long run of each check, with its commit and result |
| [weather-check](weather-check.md) | Recording clients on bad links and disks, through `connect`, reloads and rekeys |
| [earlier-runs](earlier-runs.md) | The runs of the simulator, the hostile host, the models and the fuzzers that later changes outdated |
| [independent-check](independent-check.md) | A second checker, written from the documents alone, and its runs |
| [dependable-ci](dependable-ci.md) | Each test that failed now and then, its cause, and why some waits stay near their limits |

## Measuring

| Page | Decision |
|---|---|
| [load-generator](load-generator.md) | An open loop that times each request from when it was due, and checks every answer |
| [ledger-delay](ledger-delay.md) | The ledger's distance is added by a relay outside the enclave |
| [baseline](baseline.md) | The commit that later ones are measured against |
| [write-speed](write-speed.md) | Each trial on a write's wait and a host's rate, with every run |
| [other-paths](other-paths.md) | The same for S3, the other Redis commands and the Rust API |
| [regressions-since-the-release](regressions-since-the-release.md) | Why a crowd could not log in and pipelines had slowed, and what is still unexplained |
| [two-slow-tests](two-slow-tests.md) | Why two tests time out on busy cores, though nothing has slowed since 0.5.0 |
| [figures-0.3.0](figures-0.3.0.md), [figures-0.4.0](figures-0.4.0.md), [figures-0.6.0](figures-0.6.0.md), [figures-before-0.7.0](figures-before-0.7.0.md), [figures-0.7.0](figures-0.7.0.md) | Each release's runs on one machine, beside the release before |
| [fleet-0.4.0](fleet-0.4.0.md) | Every run of 0.4.0 on a quarter of the fleet and on all of it, and where the wait goes |
| [fleet-scale](fleet-scale.md) | The steps to 300 hosts, where the limit is packets |
| [figures-0.9.0](figures-0.9.0.md) | Every run of the main job, upgrades, floods, a lost host and Valkey, with the aims that are met and missed |
| [where-the-time-goes](where-the-time-goes.md) | The limit, the phases, the machines' shares and the tail on 300 hosts, and what stands in the way |
| [full-size](full-size.md) | The same table for release 0.9.0, direct and behind a balancer, and what a restart and the loss of a zone cost |
| [the-fleet-on-0.9.0](the-fleet-on-0.9.0.md) | The same table on the code that followed that release, `connect` on a group, and what stands in the way now |
| [fleet-packets](fleet-packets.md) | A request's segments by cause, the least that the design needs, and 300 hosts in turn with 0.9.0 |
| [fleet-faults](fleet-faults.md) | A zone's loss and a restart, on 36 and on 300 hosts |
| [small-writes-beside-0.8.0](small-writes-beside-0.8.0.md) | Every run of the new write path in turn with 0.8.0 |
| [the-tail-at-15000](the-tail-at-15000.md) | Why the p99 grew with a run's length, where a host's time goes, and a refill's four failures |
| [cost-of-0.10.0](cost-of-0.10.0.md) | The peak and `SET`, in turn with 0.9.0 |

## Bugs

[The list of bugs](bugs/README.md) has a page for each one that has been found since 0.4.0, and [what the fixes cost](cost-of-0.5.0.md) has their measured price, as do the pages for [0.8.0](cost-of-0.8.0.md) and [0.9.0](cost-of-0.9.0.md).
[The checks that had been loosened](loosened-checks.md) says what became of each. [Settled limits](settled-limits.md) lists the bugs that are not Keelbox's to fix.

Each of the earlier pages lists what was wrong, how it was found, and its regression test: [the region](bugs-region.md), [mirrors](bugs-mirrors.md),
[the ledger](bugs-ledger.md), [records](bugs-records.md), [files](bugs-files.md), [the operator's tools](bugs-operations.md), and
[those that the simulator found](bugs-simulation.md). [A review](review-of-the-write-path.md) covers the write path and the changed
fault tests, and [another](review-of-witnesses.md) the witnesses, the pair links and the tests that changed with them.
[A third](review-of-the-loop-and-the-tick.md) covers the witness loop, the tick, the time and eras. [Breaking the fixes](breaking-the-fixes.md) tries those made after 0.5.0, and checks the tests that they changed.
[A fourth review](review-of-riding.md) covers riding, and the tests that changed beside it. [Breaking the archive and scripts](breaking-the-archive-and-scripts.md) tries what 0.6.0 adds.
