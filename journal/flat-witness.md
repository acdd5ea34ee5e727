# The flat witness

## The problem

In 0.5.0 a replica handled each anchor four times. It restored the anchor from its short form and hashed it, synced it as a witness, wrote it to the Raft log, and wrote it to a volume.
Under 72 stand-in hosts and 90,000 anchors a second that took 1.21 cores: 0.26 for sockets and TLS, 0.40 to decode, judge and take Raft's changes, 0.32 for Raft and history, and 0.23 for files and wake-ups.
An anchor of about 200 B put 685 B on the disk. The loop asked hosts for gaps of 4 to 6 ms, and every write waits half a gap.

A trial of riding on 72 hosts showed that the replica could not bear the commits on top of that: the p99 was 93 ms with riding alone, and 59 to 67 with a witness that only appended bytes.
That witness gained nothing by itself (123 ms in one run). It is the ground for riding, and no speed-up of a write.

## The decision

One enclave makes all of a generation's anchors, in order. So the newest stands for all before it, and only the newest has to reach Raft.

| Step | What it removes |
|---|---|
| An anchor may skip slots, and a resend is judged by the fences | The table of recent hashes, and reading old anchors from the history to answer a resend |
| A witness keeps one row for each tenant, and Raft takes the changed rows once a second | The backlog and its limit of 50,000 anchors, abridged entries and their fetches, and filling gaps at the leader |
| A tick is one run of bytes, encoded once for all replicas | A hash, an allocation and a table on each link for every anchor |

## What it costs

- **Bytes on the wire.** The short form was about half an anchor. Restoring it needs the hash of the one before, which was the largest cost of an anchor in the loop.
- **A trail.** The trial kept no history. Every anchor has to stay locked for its hour, and the model showed that the witnesses' files and Raft's heads do not hold every one. So each witness sorts a
  lap's anchors into a file of its own, off the loop's thread, and shortens them there to about 105 B each.
- **A deadline must be carried forward.** If an anchor had only its own, a later one would publish a commit that came late. The model finds that as `OwnDeadlineOnly`.
- **Two anchors of one generation in one old slot** are both called published. Only a copy of a running enclave's memory could make them, which the witnesses never covered.

## What it gains

`scripts/bench ledger ledger-rate ledger-cargo`, for 10 s each, on a machine that ran nothing else. `bdbdeae2` is from before the changes of the next section. The machine lost processor time to its neighbours
in one of the three runs before and two of the three after. Those are in brackets, so the flat witness has one good run.

| | `c17e3049`, before | `bdbdeae2` | The same with 1 KB of cargo | Bar |
|---|---|---|---|---|
| Bare anchors a second, flat out | 280,000; 324,000 (226,000) | **611,000** (377,000; 409,000) | | 500,000 |
| A replica's cores under 72 hosts | 1.00; 1.01 (1.15) | 0.97 (0.95; 1.08) | 1.07 (1.18; 1.15) | 0.8 |
| The wait with the tick: p50, ms | 4.0; 4.3 (7.6) | 3.6 (4.3; 5.6) | 7.1 (27; 16) | |
| p99 | 8.6; 8.8 (18) | 6.7 (23; 10) | 15.5 (1,163; 32) | |
| Bytes written an anchor, sockets too | 752; 741 (747) | 417 (415; 410) | | |
| Disk bytes an anchor, in whole folios | 1,223; 1,333 (1,202) | 868 (770; 778) | 2,339 (2,612; 2,387) | 450 |

An anchor costs half as much, and yet the cores hardly moved. The trial's 0.7 had suggested otherwise. The likely cause is the rule for the gap: it lets messages take half of the loop's spare time, so what anchors save is spent on more messages and syncs.
Fewer cores would then mean a longer gap, or fewer hosts in a group. Neither was timed.

Cargo doubles the wait. Two causes are likely, and neither is proved. The three replicas shared one disk, which then took over 300 MB/s. And the rule counts decrypting and copying as the cost of a message,
though a longer gap saves none of it, so it asks for too much. The next step is to take a message's bytes out of that measure.

## The first profile

These are from four cores of a busy machine, which the replicas shared with 72 stand-ins. So only the shares and the bytes count.

At 43,000 anchors a second, a replica's time went 49% to the loop, 17% to its files, and 34% to Raft and the trail. A third of the loop's part was the kernel's.

| Change | Share of a replica's time, before | After |
|---|---|---|
| Parse an anchor by the field, since serde takes a hash byte by byte. Fetch a trail's sorted anchors ahead | 16%, 17% | 5%, 6% |
| Fetch a message's rows side by side | 9%, 11% | 9%, 11%, of a smaller whole. No gain is proved |

The largest cost of an anchor is now the trail's hash, at 8%. It saves 32 B of each anchor on the disk, and runs off the loop. Nothing here made a message itself cheaper: no single function of sockets or TLS has 1%.

At 89,000 anchors a second, a loop device with ext4 took 388 B an anchor for each replica. That run was short of processor, and so had few syncs. Each thousand syncs a second adds about 45 B, for the page that is written twice.
The process's own `write_bytes` had said 1,850 at half that rate, since Linux charges a whole folio for each small write. The benchmark now reads the device.

## Tests that had to change

| Test | Assumed | Now |
|---|---|---|
| The backlog over slow links (B83, B175) | 50,000 anchors of 200 tenants pile up | 45,000 rows of 50,000 tenants do, which is as many bytes |
| A long outage of Raft (B83) | Witnesses fill up, and tenants boot again | 60,000 anchors pass with no error, and leave 200 rows |
| An ancient resend | Its verdict is unknown once its anchor has expired | It is still published, by the fences. Its rival is now of a generation that lost |
| A host's share of a turn, and a deaf host | 1,024 confirmations take 2 KB | They take 50 KB, more than the test's sockets hold, so the tests send empty claims |
| The model's `ReadIndexBeforeTakeOver` | A start that applies too little has a gap before its peers' anchors | A row has no gaps, so the search finds nothing in its 57,949 states, and the flaw is gone |
| Two stories of a ledger that goes back under load | Lost anchors leave a gap, so the tenants are refused | A running owner's next anchor repairs that. The stories now lose a fence too, and a third checks the repair |
