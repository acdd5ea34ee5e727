# A relay slows its own trunks

## The problem

[On 300 hosts](fleet-packets.md) the fleet collapsed behind a balancer: a median of 745 ms, and 10 to 15% of requests failed. Each machine forwarded only so many packets a second, and a bare echo took 20 ms more than the path.
So the queues were short and full, and packets were being lost.

A host there has 133 clients and 108 trunks, most with under 20 messages a second. TCP does not slow such a flow until it loses a packet in every few. By then the few busy links, to mirrors and witnesses, have a window of two packets.
Doubled time-outs add up to a second's silence, the client leaves, and its requests fail.

## The model

[The rig](crowded-trunks-rig.patch) has 12 hosts in namespaces, with 11 tenants and 120 writes a second each, and as many reads. Every packet passes its machine's queue of 20 ms, which has a cap on packets a second.
So few writes cannot share their packets to holders and witnesses, so those cost a fifth each. With no cap a host offers 1,425 to 1,500, and the median is 36 ms.

All runs are of debug builds on a busy machine, and last 7 or 8 s. **Each figure is one run's,** and the failures of two like runs can differ twofold. "Lost" is packets for a host and second.

| A cap of 1,000 | p50 | p99 | Failed | On trunks | Lost |
|---|---|---|---|---|---|
| No gap | 234 | 829 | 257 | 414 | 187 |
| Only linear time-outs | 222 | 815 | 307 | 401 | 173 |
| Only `TCP_QUICKACK` cleared between reads | 225 | 788 | 321 | 411 | 174 |
| Only the gap, which grows while a third of the time is late | 176 | 485 | 31 | 240 | 30 |
| All three | 150 | 419 | 0 | 235 | 17 |
| The same, but growing only while half is late | 170 | 689 | 108 | 289 | 71 |
| While a sixth is | 163 | 335 | 0 | 195 | 6 |
| That, but never held once all is answered | 160 | 579 | 5 | 304 | 77 |
| **As kept:** the gap, with a threshold that rises with it, and linear time-outs | 160 | 441 | 0 | 258 | 33 |
| The same, with a fifth less on every fourth machine | 185 | 684 | 37 | 234 | 63 |

A cap of 800 is near the least that the clients' own packets need. These runs had a gap that grows while half of the time is late.

| A cap of 800 | p50 | p99 | Failed | Lost |
|---|---|---|---|---|
| No gap | 351 | 2,548 | 1,305 | 216 |
| Only linear time-outs | 365 | 2,167 | 1,112 | 237 |
| Only the gap | 343 | 1,096 | 617 | 154 |
| Both | 311 | 926 | 215 | 132 |
| The gap, and `TCP_QUICKACK` | 263 | 757 | 246 | 91 |
| All three | 256 | 1,047 | 61 | 98 |

With no cap, the kept build had a median of 35.5 and 38.3 ms, beside 35.5 with no gap.

## The options

| Option | Outcome |
|---|---|
| **A gap, from how late the owner's beats come** | Kept. It needs no new message, and the simulator drives it |
| A gap in the trunk's task | Not built. It would slow clients that await each reply, and S3 and volumes |
| A gap from the mean lateness | Not built. A machine that pauses has a high mean and no queue |
| A gap from TCP's count of resends | Not built. Random loss would open it for nothing, and the simulator has no such count |
| Grow while a sixth of the time is late | The best under a cap. But the real machines lose that much time to their neighbours |
| **Linear time-outs for sockets with under four packets in flight** | Kept. It gains nothing by itself, and shortens the silences that are left beside the gap |
| [Clear `TCP_QUICKACK` between reads](crowded-trunks-quickack.patch) | Taken out. It saved about a tenth of the packets to clients beside the gap, and costs a system call for each read of a transfer |

## What it costs

While a third of a host's beats are 10 ms late, its eager relayed clients wait 125 ms more on average, even if fewer packets cure nothing. An eager connection that carries many callers, each of which awaits its reply, is slowed with them.
A trunk that was crowded when its path was cut takes 13 s to be given up, in place of 4. A dead owner is still found through the ledger.

## Wrong guesses

- **That holding batches back would save their packets.** It saved none. Each read from the client sent the owner a bill, in a message of its own. Bills now wait with the batch.
- **That the rig was sound.** Its first median with no cap was 142 ms, since its router lacked the processor. It also took the wrong hosts for a cell.

## What is left

- A client's own packets, and the bare ACKs for them, are half of what remains. Only `keelbox connect`, or a balancer that knows the owner, removes the second hop.
- Under the cap a host spreads over about 100 links to the ledger, and their keep-alives add to the crowd.
- A host that starts inside a queue which never empties takes that for the path's length.
