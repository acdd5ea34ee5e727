# Tail waits on real machines: huge pages, the disk threads, and congestion control

## The problem

On separate virtual machines (4 hosts of 8 cores, 3 replicas of 4, a real 30 ms between them, 133 tenants and
1,200 writes/s a host, three copies) the median write took 34.6 ms and the p99 43.4 ms. After a minute an enclave
held 1,026 MB and 233 threads, with a few tens of MB of data. Each row below is one 20 s run, so differences
of a few ms in p99 are within the noise of those machines.

## Memory

805 MB of that was transparent huge pages. mimalloc gives each thread its own pages, and asks for huge ones, so
every disk thread that a burst started pinned megabytes, and had to wait while the kernel zeroed them.

| Allocator | Disk threads | Peak memory after 18 s | Threads | p99 | CPU of a host |
|---|---|---|---|---|---|
| huge pages | tokio's pool | 330 MB after 13 s, 1,026 MB after 70 s | 233 after 70 s | 43.4 ms | 92% |
| huge pages | warmest first (`ebbc26d`) | 224 MB | 32 | 54.5 ms | 104% |
| no huge pages | tokio's pool | 59 MB | 46 | 41.8 ms | 107% |
| no huge pages | warmest first | 57 MB | 33 | 43.6 ms | 111% |

The first guess was the pool: tokio wakes its idle threads in turn, so none ever times out. A pool that wakes the
thread that went idle last did keep fewer threads, and gained nothing else. It was taken back, and huge pages are off.
Fewer worker threads saved little CPU (97% with two, 90% with one) and made the tail no better.

## The tail

The second wrong guess was the disks. With every folder in memory the p99 was still 48.5 ms; with only the
ledger's, 43.8; with only the hosts', 42.3. The stage histograms agreed: sync and mirror had almost nothing past
8 ms. That left the network, and those kernels default to BBR, which paces a link at the rate it has seen and
throttles it every ten seconds. A ledger link is a thin stream with threefold bursts, the worst case for both.

| Congestion control | p99 of each run |
|---|---|
| BBR | 41.8, 43.6, 43.4, 43.6 ms |
| CUBIC | 37.7, 42.0, 38.9 ms |

Links between nodes now ask for Reno, which like CUBIC does not pace, and which Linux lets any process choose; CUBIC
is forbidden to an unprivileged one when it is not the default. Clients' connections keep the system's choice.
A delay added inside the process, as `--ledger-rtt` does, hides all of this: TCP then sees loopback.
