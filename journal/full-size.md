# Where the time goes at full size, in release 0.9.0

**No answer was wrong, of 238 million, and no node crashed. But the main job misses its target fourfold, and fails outright behind a balancer and in a zone's repair.**

Every run used the release build of `fd4e689d`. 300 hosts of two threads and 40,000 nearly empty tenants ran on 75 virtual machines of 8 cores, in three zones. Nine ledger groups had 27 machines of 4 cores, a real 30 ms away. The load was 360,000 writes a second with as many reads, and lifetimes on half the keys.
Clients left a host that was silent for 1 s. Each row is one run of 25 to 75 s, in the order shown, on one fleet.

**These machines are poor in two ways.** Neighbours stole 1.3 of a host machine's 8 cores on average. And each forwards all its packets through one thread, which on one sampled machine was 62% busy with direct connections and 90% behind the balancer.
So the relayed rows show a fleet whose network is saturated. They do not say what a real network would give. The counts of segments [include the tunnel's own](fleet-packets.md#a-requests-segments), which are half or more.

## A write's wait, in ms

The limit is a bare echo from two of a group's three machines, timed in the same run, plus one sync of a witness, which took about 2 ms. "Machines" is the p99 of the machine in the middle, at 90% and last.

| Run | p50 | p99 | The limit's p50; p99 | Machines | Failed | TCP segments for a request | Commits that rode |
|---|---|---|---|---|---|---|---|
| **Direct** | **43.6** | **163** | 33; 53 | 85, 191, 902 | 466 | 6.6 | 41% |
| Behind a balancer | 514 | 3,744 | 50; 126 | 2,951, 5,755, 11,797 | 3.8 million | 16 | none |
| The same, at half the rate | 182 | 2,020 | 44; 150 | 1,274, 2,974, 6,197 | 193,000 | 22 | 3% |
| The same at the full rate, with time-outs of 5 s | 572 | 8,856 | 50; 130 | 6,107, 12,288, 17,826 | 1.2 million | 14 | none |
| Direct, with 0.1% loss to the ledger | 47.4 | 350 | 33; 80 | 98, 368, 1,491 | 5,036 | 8.0 | 33% |

The last run came on noisier machines, beside the trunks that the others had left, so it does not isolate the loss. Segments include the clients' own, and are divided by the requests that succeeded.

| A phase of the direct run | Mean, on the first 90% of machines | Its p99 is under | Mean, on the last tenth | Mean behind the balancer, first 90% |
|---|---|---|---|---|
| Until it is sealed | 2.9 | 16 | 6.4 | 34 |
| Until the holders have synced it, which adds to the wait unless it rides | 8.7 | 64 | 16.0 | 154 |
| Until it is published | 36.4 | 64 | 41.8 | 54 |
| Of that, held by a witness, on all replicas | 5.5 | 64 | | 4.4 |

| The machines' time in the direct run | Computing | In the kernel, mostly for packets and files | Waiting for the disk | Idle | Stolen |
|---|---|---|---|---|---|
| Hosts, the first 90% | 20% | 28% | 9% | 30% | 14% |
| Hosts, the last tenth | 17% | 25% | 8% | 18% | 32% |
| Replicas | 11% | 39% | 11% | 25% | 15% |

Four hosts took 1.4 cores in their own code and 0.9 in the kernel, their load 0.5, and the machine's own networking most of another. A replica took 0.66. No node passed 520 MiB.

**Why the last were last.** They were slower machines: the last five lost 1.9 to 3.9 cores, and their own echoes had a p99 of 61 to 153. The best three lost under 0.3, and had 53 to 57 beside echoes of 33 to 35. The starved hosts kept most of their tenants, though each has two mirrors elsewhere.

## Faults under that load

Clients began on their tenants' owners, and went to other hosts when those failed. An outage is a tenant's longest time with no acknowledged write. Nearly every failure is a request that was under way when its client left a host.

| Fault | Outage of half, 90%, 99% and the last tenant, s | Failed | What followed |
|---|---|---|---|
| Every host is killed and started, and a tenth are started twice | 2.4, 4.3, 8.0, 11.8 | 487,000 | 2,267 takeovers, beside the 30 clones. The p99 was 260 to 440 ms in the last ten seconds |
| A zone is killed for 30 s | 4.8, 11, 22, 46 | **5.0 million** | The loss itself cost 31,000 requests in a second. **The repair set off the rest, at 20 s.** It lasted to the run's end, probably sustained by the relaying of displaced clients. There were 122,000 changes of holders. It was whole within 90 s of the return |
| Every replica loses power for 2 to 4 s, at half the rate | 3.9, 5.2, 6.5, 10.7 | 421,000 | 3,141 generations ended |

With no client, a machine's four hosts still sent 15,000 segments a second on 1,500 links, shortly after the zone's run.

## What this shows of the product

1. **A relayed request costs too many packets.** A host relays its 133 connections to about 108 owners, so no trunk can batch, as it does on three hosts. Each trunk is also probed from both ends.
   On one calm machine, with 18 hosts and the same rate for each connection, relaying added 3.9 segments to a request, and each idle relayed connection left 14 a second behind. The rest of the fleet's 16 to 22 is not traced, and may come from the collapse itself.
2. **A saturated network gives errors, and not only waits.** Mirrors' links and trunks were called silent, 1,263 generations ended in one run, and 245,000 requests got `UNKNOWN`, with every node alive.
3. **Riding mostly stops on a path that loses nothing.** By [B2020](bugs/B2020-a-clean-path-passes-for-a-lossy-one.md), the budget takes a late processor for a narrow link. Earlier builds had a p50 of 37 to 38 on machines about as noisy. They were not run side by side.
4. **A repair takes no account of clients.** Every host starts at once, and the returning zone undoes the work.
5. **Hosts warned that a leftover "may hold writes that the ledger has lost",** up to 34 times in the restart, though the ledger had lost nothing.

Not tried: full tenants, more than the peak, a real network, a long run, and the release before.
