# A host is sent no fence that it has

## The problem

With [boxes](keys-for-holders.md) a fence grew by about 450 B, and a simulated restart of 600 tenants on three hosts took 4.9 s where it had taken 1.8. The ledger was 30 ms away, on links with a fixed window of 32 KiB, which carry about 1 MB/s.
The guess was that the bytes were the cause. To be sure, the leader was made to print the size of its answer to each read, from the restart until all were served.

| Bytes to all three hosts | No boxes | Boxes |
|---|---|---|
| Pages of heads | 4.3 MB, in 18 pages | 10.3 MB, in 9 pages |
| A boot's cargo, which came with the head | 0.6 MB | 1.1 MB |
| Single heads | Under 20 KB | 1.8 MB, in 940 reads |
| Until all were served | 1.8 s | 4.9 s |

So the time is the bytes divided by the window, and no limit of a batch is involved. Three things multiplied a fence:

- An idle tenant's head has its fence twice, since that is also its last record.
- The sweep and the check of the saved heads each read every head, and do so again about a second later. A restart that is slow enough to meet those readings waits behind them.
- Each boot read a whole head only to compare its tenant's id.

## The options

| Option | Verdict |
|---|---|
| Smaller boxes | They would leave about 250 B, and all of the above |
| The leader remembers what it has sent on each link | The first reading is the one in a hurry, and would stay whole |
| Share one reading between the sweep and the check | It saves half at most, and the check's read must begin after it has noted what it knows |
| **The reader names the fences that it has saved, by their hashes** | 32 B go up for each head, and the leader keeps nothing |

The hashes are whole, so what a reader puts together is the leader's head, whatever an old or forged disk has told it.

## What it gains

These are simulated times, in which cryptography and disks cost nearly nothing. [The probe](keys-restart-probe.patch) ran with `SETTLE=5000` on seeds 1 to 5, and `KEYS_OLD=1` for no boxes. The first column is from a dozen commits earlier, with whole heads.

| Median and range, ms | Before, no boxes | Now, no boxes | Now, with boxes |
|---|---|---|---|
| All three hosts restart | 1,831 (1,820 to 1,859) | 415 (363 to 505) | 441 (428 to 450) |
| One is killed, and its 200 tenants fail over | 600 (576 to 648) | 516 (504 to 552) | 504 (444 to 516) |

One run that killed a host straight after the tenants' creation, with no time to settle, took 948 ms with boxes and 396 ms without, where it had taken 708. That was not traced. No real fleet has been timed.

The first version gained far less: 1.86 s. Its first reading was still whole, because a level comes into force only once the disk is marked with it, and the sweep is quicker than that. A read stores nothing, so it now goes by the level that has been heard.

Hosts still show each other whole heads, which is 3.2 MB to each host in that restart, where it is 1.6 MB with no boxes. They are near each other, so that costs little time.
