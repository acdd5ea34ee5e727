# Release 0.4.0 in turn with 0.3.0, on one machine

These are all the runs behind [the manual's figures](../docs/performance.md), beside `fd6e830` and the bars. The bars are for the worst of three runs of 60 s, and these
lasted 2 to 9 s. Waits are p50/p99 in ms.

## `17361eb`

| Case | `fd6e830` | `17361eb` | Bar | Met? |
|---|---|---|---|---|
| The peak with reads | 34.1/40.1; 34.3/40.0; 35.1/58.4 | 33.4/35.6; 33.8/36.3; 34.6/56.4 | 0.5 and 0.6 of the wait over 30 | No: 0.88, and 0.62 by the medians |
| Its µs for a write | 899 to 1,145 | 778 to 846 | half | No: 0.8 |
| The mix | 38.5/53.2; 35.4/40.0 | 34.8/41.9; 34.4/37.5; 34.6/38.2 | | |
| 10,000 a host | 43.9/86.5; 36.8/44.5 | 38.0/54.5; 37.2/54.0 | a p99 of 38 | No, and slower than the release's better run |
| Its µs for a write | 232, 249 | 206, 210 | 115 | No |
| 50,000 a host, in memory | 142/1,160, and 1,136 failures | 45.8/106 | within 10 ms of the peak | No |
| Its µs for a write | 110 | 89 | 60 | No |
| `SET`, beside Valkey's 188,000 | 410,000 | 375,000 | 3 times | No: 2.0, and slower |
| `SET ... EX` and `HSET`, beside `SET` | 32%, 54% | 32%, 50% | two thirds | No |
| Quiet tenants under overload: p99 | 122 | 87 | 45 | No |
| Three hosts on four cores | 269,000 | 267,000 | 300,000 | No |
| Small S3 writes, flat out | 33,400 | 34,700 | 60,000 | No |
| 4 KiB at the peak, one copy: p99 of records, and of objects | 33.4, 34.6 | 34.5, 35.6 | | Slower |
| Ten reads and a write under `keelbox run`: p99 with a rollback journal, and with WAL | 37.1, 35.9 | 36.5, 35.7 | 36 | Only with WAL |
| 200 such clients: requests/s | 705, 2,966 | 706, 2,638 | | Slower with WAL |
| SQLite's commits/s | 1,079, 7,369 | 996, 6,389 | | Slower |
| The slowest second of a 2 GB load | | 0.67 of the mean | half | Yes |

## Twenty minutes earlier, with and without the crew

This was `ed44eda` with [early lookups](crew.md). During the first two rows the machine's processors waited about as long for its neighbours as the runs lasted.

| Case | `fd6e830` | Without the crew | With it |
|---|---|---|---|
| The peak with reads | 34.0/36.2; 34.9/39.4; 42.9/66.0 | 33.8/36.1; 38.2/111; 38.6/49.1 | 33.6/35.8; 60.4/139; 37.8/47.4 |
| The mix | 44.6/64.1; 34.4/37.7; 34.8/38.7 | | 42.8/62.6; 33.6/36.2; 34.5/63.7 |
| One client: the median | 32.6, 33.4 | | 32.5, 33.2 |
| 10,000 a host | 37.0/44.9; 39.2/83.3 | 37.1/47.3; 37.4/48.6 | 39.8/98.0; 37.9/64.1 |
| One copy on 8 cores, 100,000 a second; the bar is a p99 of 40 | 38.0/47.8; 37.7/47.7 | 40.1/57.1; 40.6/57.4 | 39.9/55.4; 39.9/57.7 |

The last row is 9 ms slower than the release with the crew and without. Its commits take 3.2 ms to become durable, where they took 2.0.

## Not timed on an idle machine

On a busy one, ten minutes of random overwrites in a 2 GB tenant wrote 5,151 bytes each, against a bar of 7,500. By tenths that was 13,271, and then 3,686 to 4,679. A busy
machine makes fewer and larger commits, so an idle one would write more. That run's load had a second of 8,000 records, against a mean of 160,000.

A host with 40 GB under the mix, and the rebuilding of such a host's copies, were not run.
