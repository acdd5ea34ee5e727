# Replacing a ledger leader sooner

A killed leader cost tenants 230 to 310 ms and a hung one 400. One that reached its peers but no host was never replaced. With 1% of packets
lost, the p99 was 260 ms. All of this was waiting, not work: an election takes a few milliseconds.

## Killed: act on the closed link

Followers already saw the link close, and then waited 140 ms, because openraft refuses every vote for 120 ms after it has heard its leader.
That lease only spares elections here, since no read relies on it. A shorter one was no use: openraft also stops a leader's writes when no quorum has
answered within it. But it drops the lease when told of a hand-over, so a follower that doubts its leader tells its own Raft of a hand-over from that
leader to itself. Whether to help a candidate is then the watchdog's decision.

A closed link alone is no proof, since a new leader closes its first links to both followers at once. So the follower calls the leader, and campaigns
if that fails too.

The first version duelled, which the simulator found: 676 ms in one run of three. The first pre-vote came before the voter had its own evidence, the retry met the voter's
own campaign, and the loser, whose log was by then longer, waited out a full election time-out. Now a voter holds a pre-vote for as long as the
candidate would wait to retry, stands back once after helping, and goes at once if its log is the longer.

Letting a follower hold the hosts' unanswered anchors would save the resend, 30 ms, for twice the packets at all times. It was not built, and
neither was a writer that sends to all replicas.

## Hung: learn the silence

The wait is twice the longest silence that this leader came back from in the last 10 s, from 80 to 300 ms. The test that a 250 ms stall causes no
election could not stay, since a leader that hangs for 220 ms must now be gone. It now gives stalls of 50, 90, 150 and 250 ms in turn.

## No host: the hosts say so

| Option | Outcome |
|---|---|
| A second path through a follower | Not built. It would also help one host that is cut off, but hides the fault, and keeps a second order of batches to reason about |
| A leader resigns when it hears no host | It cannot tell that from hosts that are all down, and in a one-way cut it still hears them |
| **Each message of a host names the replicas that do not answer it** | Kept. The counts ride on the polls between replicas, and the same counts keep the lead from being handed back |

For that a slow disk must not look like a cut. So a replica answers a probe at once, and reads its link even while fences wait to be checked.

## Silence after an outage

A leader that heard nobody for 10 s told the first host back that all the others had been silent for 10 s. Stopping its clock is not enough, because
TCP's back-off brings hosts back up to seconds apart. A fixed grace would delay a real failover after every election. So the grace is as long as the
outage was, up to the 3 s after which a client dials again.

## Lost packets

The 260 ms was taken to be TCP's least time-out of 200 ms, on links with one message under way: the calls between replicas above all, which every round of reads
waits for. A caller whose answer is late now sends a probe, which is answered at once, so there is a packet behind the lost one in both directions.

## Figures

`ledger-bench --rtt 30ms`, at `b18db54` and after the change, in turn, with 3 hosts at 3,600 anchors/s. The machine was busy, at a load of 50 to 100 on 32 cores.
A wait includes the round trip.

| Case | Before | After |
|---|---|---|
| Killed: longest wait, 3 runs | 227, 241, 241 ms | 85, 75, 73 ms |
| Hung: longest wait, 3 runs | 374, 378, 382 ms | 166, 167, 163 ms |
| 1% of packets lost: p99 and longest wait, 1 run | 169 and 244 ms | 48 and 80 ms |

Packets were dropped on the loopback device with `nft`, and the 30 ms were added above TCP. On a path that really takes 30 ms, mending a loss takes about a round trip
longer. On a paused clock with no delay, the tests hold the longest wait to 20 ms for a killed leader, 130 ms for a hung one and 600 ms for one that reaches no host.
