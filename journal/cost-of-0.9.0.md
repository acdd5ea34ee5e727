# What 0.9.0 gains and costs

0.8.0 (`da3a8fb7`) and 0.9.0 (`8724f4d4`) ran in turn, three times each, with release builds and no warm-up run. Nothing was tuned or run again.
Later commits were not timed, though one of them (`585f38b0`) changes the witness.

0.9.0 is much faster with slow volumes under the ledger, and with packet loss. On an ideal network it is slightly slower, and writes more to disk.

## Method

The machine was virtual, with 32 AMD EPYC cores, and ran nothing else. 0.8.0's scripts lack the new cases, so those of `8724f4d4` ran both builds.
`KEELBOX_BIN` named the build, so each also generated its own load. A run had two halves at once:

```sh
taskset -c 0-15 scripts/bench ledger-disks --seconds 60 &
taskset -c 16-31 scripts/bench peak --seconds 60
taskset -c 16-31 scripts/bench mix --seconds 30
taskset -c 16-31 scripts/bench loss-1 --seconds 60 --dir /dev/shm
wait
```

Every case exited with 0, so no answer was wrong. No request failed, except in `loss-1` with 0.8.0. Waits are those of writes, in ms.

| Run | Seconds that the cores waited for their host | The machine's processor time, s |
|---|---|---|
| 0.8.0, first | 2.8 | 2,062 |
| 0.9.0, first | 3.0 | 2,181 |
| 0.8.0, second | 17 | 2,098 |
| 0.9.0, second | 65 | 2,214 |
| 0.8.0, third | 7.3 | 2,147 |
| 0.9.0, third | 4.2 | 2,170 |

The totals of processor time do not compare like with like, since 0.8.0 failed part of its load.

## An ideal network

Each cell of waits has the p50, p99 and p99.9. The µs are one host's processor time for a write and its read. The disk bytes are the whole fleet's, for each byte stored.

| Run | `peak` | µs | Disk bytes | `mix` | µs | Disk bytes |
|---|---|---|---|---|---|---|
| 0.8.0, first | 33.6, 36.1, 37.9 | 450 | 28.4 | 33.9, 37.3, 39.5 | 553 | 23.7 |
| 0.9.0, first | 34.0, 36.8, 42.0 | 484 | 33.1 | 34.3, 37.8, 46.8 | 586 | 27.1 |
| 0.8.0, second | 33.7, 36.3, 38.6 | 464 | 28.6 | 33.9, 37.2, 39.7 | 561 | 24.0 |
| 0.9.0, second | 34.0, 43.4, 49.4 | 491 | 33.3 | 34.3, 38.2, 41.1 | 580 | 27.3 |
| 0.8.0, third | 33.9, 36.8, 38.6 | 510 | 28.2 | 34.0, 37.6, 40.6 | 572 | 24.0 |
| 0.9.0, third | 34.0, 36.5, 38.2 | 478 | 33.8 | 34.1, 37.7, 39.8 | 577 | 27.8 |

By the medians, 0.9.0 is worse in each of these. Their causes were not looked for.

- The p50 is 0.3 to 0.4 ms higher, and the builds' ranges do not overlap.
- The p99 is 0.5 ms higher. The ranges overlap in `peak`, and not in `mix`.
- The p99.9 is 3.4 ms higher in `peak`, and 1.4 in `mix`. The ranges overlap.
- A host uses 3 to 4% more processor time. The ranges overlap in `peak`, and not in `mix`.
- The disks write 17% more in `peak`, and 14% more in `mix`. The ranges do not overlap.

The p99 of 43.4 misses the target of 40. It came in the run whose cores waited longest. In the same minute the other half had its one high p99, and both generators' lag doubled to 0.8 ms.
That suggests the machine, but three runs do not rule out a worse tail.

## Volumes under the ledger

In `ledger-disks`, the replicas' writes take no time, then 0.9 ms, and then 2 ms. Each cell has the p50, p99 and p99.9, and then one replica's disk writes a second. This case does not report a host's processor time.

| Run | NVMe | 0.9 ms | 2 ms |
|---|---|---|---|
| 0.8.0, first | 33.9, 36.1, 37.6; 2,087 | 41.0, 45.3, 47.1; 1,650 | 53.6, 65.9, 72.5; 933 |
| 0.9.0, first | 34.0, 36.4, 37.6; 2,065 | 36.2, 38.7, 39.9; 1,770 | 38.5, 41.2, 42.4; 1,512 |
| 0.8.0, second | 33.9, 36.3, 38.4; 2,059 | 41.0, 45.2, 47.0; 1,642 | 54.8, 67.7, 72.3; 908 |
| 0.9.0, second | 34.0, 41.9, 46.5; 2,019 | 36.4, 39.1, 40.9; 1,758 | 38.8, 41.7, 43.4; 1,475 |
| 0.8.0, third | 34.2, 36.7, 38.4; 2,003 | 41.2, 45.6, 47.6; 1,630 | 54.0, 67.5, 73.8; 930 |
| 0.9.0, third | 34.0, 36.4, 37.8; 2,058 | 36.1, 38.6, 39.9; 1,778 | 38.6, 41.3, 42.7; 1,499 |

The aims are a p99 of 40 ms at 0.9 ms, and 44 at 2 ms. 0.9.0 met both in every run, and 0.8.0 in none. [Witness lanes](witness-lanes.md) has the design.
At its worst moment in each load, the model itself was 2.2 to 6.2 ms late.

## 1% packet loss

Failed requests are not in the percentiles. They and the fences include those of the 6 s after the path is made clean.

| Run | p50 | p99 | Longest | The worst later second's p99 | p99 afterwards | Failed requests | Fences | Commits that rode | Mbit/s to a replica |
|---|---|---|---|---|---|---|---|---|---|
| 0.8.0, first | 430 | 4,280 | 14,369 | 10,027 | 570 | 10,052 | 316 | 72.9% | 7.4 |
| 0.9.0, first | 37.7 | 107 | 272 | 244 | 44.0 | 0 | 0 | 4.5% | 2.7 |
| 0.8.0, second | 358 | 4,256 | 14,787 | 8,462 | 543 | 9,488 | 329 | 73.2% | 7.6 |
| 0.9.0, second | 38.2 | 114 | 294 | 211 | 44.3 | 0 | 0 | 4.9% | 2.8 |
| 0.8.0, third | 352 | 4,289 | 16,761 | 4,899 | 419 | 12,926 | 325 | 73.4% | 7.4 |
| 0.9.0, third | 38.2 | 110 | 275 | 234 | 43.6 | 0 | 0 | 4.6% | 2.7 |

With 0.9.0 the waits do not grow through the minute. From 2 to 6 s after the loss ends, the p99 is still 44 ms. [Narrow links](narrow-links.md) has the design.

## The figures that these replace

| Case | Method | p50 | p99 | Other figures |
|---|---|---|---|---|
| `mix` | [0.7.0](figures-0.7.0.md), for 60 s and alone on the machine | 33.2 to 33.3 | 36.2 to 36.3 | 543 to 553 µs |
| `loss-1` | The `quick` build, for 12 s at most and four cases at a time | 38 to 39 | 94 to 144 | 8 to 9% of commits rode |
