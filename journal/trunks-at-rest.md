# A relayed request is one message each way, and an idle trunk rests

## The problem

[At full size](full-size.md) no two connections share a trunk, so nothing is batched. The machines were limited by packets.

| Segments on a trunk with 18 requests a second, each answered in 33 ms | Before | Now |
|---|---|---|
| A request and its reply | 2 | 2 |
| The owner's bare ACK, for each request | 0.70 | 0.28 |
| The relay's | 0.76 | 0.46 |
| Messages for probes, each second, while requests flow | 4 | 0 |
| The same while none does | 4 | 0.25 |

The ACKs are from the socket trial below, and the probes from the tests' counts. Nothing else goes for a request: its deadline, envelope and bill are in its own message, and a credit comes once in hundreds.
A reply is one write, on the trunk and to the client. The relay's questions to the ledger, five a second for each group, do not depend on requests.

## Probes

A probe does four jobs. The owner reads only within 2.5 s of one that was answered ([B112](bugs/B112-unknown-write-lands-late.md)). The relay takes its deadlines from the clock in it, learns of [its own freeze](bugs/B4-woken-host-runs-an-abandoned-write.md) from that, and misses a dead owner by its absence.
These options were weighed by reasoning, and only the last was built.

| Option | Why not, or why |
|---|---|
| Probe more rarely | Every guard is then slower, and a busy trunk still pays |
| No probes, with deadlines alone | S3 has no deadlines, and a subscriber would never miss its owner |
| The owner probes when a request finds its proof stale | It trusts nothing new. But a client with a request every few seconds would wait a round trip for each, and send twice the messages |
| The relay probes, and dates each probe | The simplest. But S3's guard would then rest on the relay's clock, which today it does not |
| **One beat goes to and fro with the traffic, and rests at the relay** | Only an answer after a rest is dated, and only tunnels with deadlines may rest |

One rule times both ends: each speaks within 500 ms of the last proof, with its next write or else alone. So a link may still stall for 2 s unnoticed.
A tunnel watches its owner unless its front end says otherwise. A Redis connection rests when it has no request, subscription or blocking command. S3, volumes and relayed spurs never do.

What a rest could have broken:

| Danger | Guard |
|---|---|
| The request that ends it is held up in the network | Its date is then old, which counts as an absence. So the write goes back to the relay, as before |
| The relay was frozen with its clock | The same, since its date is early by the freeze. The next beat shows the leap |
| A leap was judged from the beat before last, which is now 8 s old | It is judged from when the answer left |
| The owner was frozen with its clock, and the trunk has survived that | The date is ahead, which counts as an absence too. The relay then sets its estimate back. It never did before, so a freeze of 3 s made deadlines late for minutes |
| A woken relay dials a new owner, and no old trunk tells it the time | Each dial asks three older trunks for their clocks |
| A relay loses power while it keeps the beat, so the owner's TCP never notices | After 16 s the owner sends a frame that means nothing |

**What it newly trusts:** for the first request after a rest, that the owner's clock has lost no more than 1/64 against the relay's. Deadlines assumed that already. If the owner's has stood still, and the network then holds that very request for as long, the two hide each other.

**What it costs:** a deadline comes up to 125 ms sooner. And `keelbox connect`, which has no ledger to ask, finds an owner that hangs during a rest only at the next request, or after up to 8.7 s.
A request 2 s after such a hang waited 414 ms, where it had waited 3. One that is under way at the hang waits as long as ever. A host's relay asks the ledger, so it has no such cost.

An idle `keelbox connect` exchanged 10 segments a second, and now 0.4. **Its wake-ups hardly fell:** from 25 to 24, or from 36 through a relay. About 20 of them are probably the pulse's ten beats, each of which crosses a level of tokio's timer wheel.
A slower pulse would date input less exactly, or take more stalls for pauses, so it stays.

## Bare ACKs

Linux holds an ACK back for 40 ms at most, and for less than the socket's own margin for resending. Links had a margin of 20 ms, so the ACK left alone 16 ms into each wait for the ledger.
It also holds one back only if the last write came within 40 ms of a read, unless `TCP_QUICKACK` is cleared again.

The trial had 20 pairs of plain sockets on loopback, with Poisson requests, for 6 s. Each cell has the asker's bare ACKs for a request, and then the answerer's.

| Requests a second; the wait | 20 ms | 20 ms, cleared | 50 ms | 50 ms, cleared by the asker | By both |
|---|---|---|---|---|---|
| 18; 33 ms | 0.76, 0.70 | 0.65, 0.71 | 0.59, 0.28 | 0.45, 0.28 | 0.46, 0.28 |
| 9; 33 ms | 0.92, 0.87 | 0.81, 0.88 | 0.83, 0.18 | 0.60, 0.18 | 0.60, 0.21 |
| 18; 45 ms | 0.77, 0.78 | 0.67, 0.71 | 0.58, 0.67 | 0.44, 0.64 | 0.44, 0.49 |

So every link to a host now has 50 ms, as clients' sockets had, and every socket clears the option after a write that comes 36 ms or more after its last read. That is one more system call for such a write.
A lone packet that is lost between hosts takes 30 ms longer to be sent again, on the way to a holder too. That was not timed. Links to replicas keep 20 ms.

**What is left is TCP's.** A receiver acknowledges every second segment, so two requests within one wait cost an ACK. So does a reply that no request follows within 40 ms. A client's own ACKs, about 0.6 for a request, are its kernel's.

**A wrong guess** was that a trunk could raise its margin once the greeting had named its service, so that mirrors' links could keep theirs. The ACKs then wait longer at once, but the time-out often stays low, and up to 0.26 of requests were sent twice.

## On real processes

`scripts/bench packets-relayed` has 12 hosts with five connections each. These are the segments that relaying adds between hosts for a request, with data and bare, on a busy machine.

| Build | One run | Another |
|---|---|---|
| Before | 2.37 and 1.41 | 2.34 and 1.35 |
| Probes ride and rest | 2.09 and 1.39 | |
| With the sockets' changes too | 2.17 and 0.76 | 1.75 and 0.83 |

One more run of each of the last two is left out, since other work on the machine raised its p99 to 400 ms. Segments to and from clients did not change, as their replies came within 36 ms.
An idle host's count there is mostly its mirrors', and varied more than five trunks could change it. By arithmetic, a host with 108 trunks each way now sends about 40 segments a second on them.

In `scripts/bench relayed-transfers`, a `GET` of 1 MB on one connection seemed a sixth slower with the sockets' changes. With both fleets up and taking turns of 100 ms, it took 4.03 and 3.73 ms with them, and 4.05 and 3.65 without.
The other transfers' rates overlapped. The machine was too busy to show a difference of a tenth.

## When the network is congested

[B3052](bugs/B3052-a-congested-network-fed-its-own-storm.md) has what a relay added to a congestion. Resends were a smaller part than expected: behind a queue that jumped by 40 ms on average five times a second, the trial resent 0.06 segments for a request at 20 ms, and 0.03 at 50.

A relayed request's processor time was not worked on.
