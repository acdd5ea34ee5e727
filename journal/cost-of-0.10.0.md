# What 0.10.0 costs beside 0.9.0

No cost in time showed above the runs' own spread. A host takes about 55 MiB more, of which 48 are [its huge pages](guided-builds-and-huge-pages.md).

`fd4e689d` and `7c5e25a7` ran in turn, three times each, as plain release builds on 32 cores that ran nothing else. The second has all the work since 0.9.0 up to then, so this does not isolate any one fix.
The commits after it changed a host's fresh file of heads, its list of archives, bills and `keelbox run`, and were not timed.

```sh
scripts/bench peak --seconds 20
scripts/bench set --seconds 8
```

| Figure, run by run | 0.9.0 | `7c5e25a7` |
|---|---|---|
| `peak`: p50, ms | 33.9, 33.3, 33.8 | 33.5, 33.5, 34.0 |
| `peak`: p99, ms | 36.6, 35.5, 36.2 | 35.9, 35.8, **40.2** |
| `peak`: processor time for a write, µs | 477, 406, 473 | 452, 459, 503 |
| `peak`: MiB | 113, 115, 112 | 166, 171, 169 |
| `peak`: bytes on disk for each byte | 33.1, 34.9, 34.0 | 32.8, 33.0, 32.6 |
| `set`: thousands a second | 361, 434, 394 | 435, 407, **324** |
| `set`: p99, ms | 17.2, 13.8, 15.0 | 14.8, 17.0, 20.4 |
| `set`: MiB | 243, 214, 193 | 274, 225, 275 |
| Seconds that the machine's cores waited for their host | 2.05, 0.08, 0.19 | 0.12, 0.20, **11.16** |

The last run is the worst in every time, and is the one in which other machines took the most from it.

## An idle host

It now keeps links to every ledger group ([the wait for hosts](the-wait-for-hosts.md)). These are one count each, with eight groups.

| | Links | Packets a second, each way | Bytes a second, out and in |
|---|---|---|---|
| Before that fix | 3 | 12 | 396, 594 |
| With it | 24 | 22 | 695, 1,143 |
