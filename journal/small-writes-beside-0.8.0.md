# Small writes, beside 0.8.0

Release builds of 0.8.0 (`da3a8fb7`) and of `584d25d2` ran in turn, three times each, on one virtual machine with 32 AMD EPYC cores. Both had the later build's `scripts/bench`, and their own load generator.
The later one also had two switches for [the path](path-to-the-witnesses.md), which were at their defaults here. Other virtual machines took 0.9 to 5.8 s of processor time from each round of about 110 s.

**The runs were short:** 6 s, or 10 s for `loss-*`. The aims are for the worst of three runs of 60 s. `peak` and `relayed` used the machine's disk, and the rest had their disks in memory. `loss-*` mostly ran two at a time, on 16 cores each.

| Case | p99 of 0.8.0, ms | p99 now | Aim | µs a write in 0.8.0 | µs now | Aim |
|---|---|---|---|---|---|---|
| `peak` | 35.8, 36.0, 35.8 | 36.7, 36.2, 36.1 | 34.5 | 458, 448, 458 | 510, 461, 462 | 500 |
| `relayed` | 37.5, 38.2, 36.8 | 37.9, 37.4, 36.7 | | 764, 710, 713 | 654, 659, 610 | |
| `small-hosts`, 10,000 | 48.1, 41.4, 40.6 | 41.8, 39.0, 42.1 | 39 | 210, 198, 202 | 207, 187, 187 | 155 |
| `small-hosts-relayed`, 10,000 | 115, 94.4, 66.9 | 51.5, 42.9, 41.5 | 40 | 299, 301, 263 | 269, 268, 235 | 190 |
| `small-hosts`, 15,000 | 125, 111, 96.2 | 44.7, 45.8, 45.0 | 39 | 187, 184, 168 | 155, 173, 164 | 120 |
| `loss-0` | 35.9, 35.6, 35.4 | 46.8, 42.7, 45.1 | 35 | | | |
| `loss-0.1` | 175, 204, 209 | 44.6, 44.6, 45.4 | 37 | | | |
| `loss-1` | 4,180, 4,432, 4,235 | 44.5, 46.0, 49.2 | 42 | | | |

In `loss-1`, 0.8.0 failed 29, 12 and 182 requests. No other request failed.

Bursts and loss now cost far less, but **every aim in the table is missed**. The peak is about 0.4 ms slower, and a clean wide-area path [about 9 ms slower](bugs/B2020-a-clean-path-passes-for-a-lossy-one.md).

Not timed here: 18 hosts, 15,000 relayed, 75,000 plain writes, the rates beside Valkey, modelled volumes, and a full cell that loses a host.
