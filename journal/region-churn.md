# Space under heavy overwrites

## The problem

1.25 GB of 100 B records takes 2.4 GB when freshly loaded, and took 6 GB under heavy overwrites. The bar is 1.5 times the fresh size.

`measure churn` offers 400 writes during each step of a chore, so it counts the same on any machine. At an eighth of the size, the old cleaner reached 1.95, 2.49 and 2.99 times the fresh size
after one, two and three overwrites of each key. It had no limit at all. Writers waited only for the fold, and a chore that they waited for put its sweep off.

The budget is narrow. For each record, 187 B are live and a fresh load leaves 67 B more, so 1.5 times allows 194 B of everything else: dead values, dead nodes, the sweep's copies, the chore's output and two tails.

## The options

`measure churn --shrink 16`, two overwrites of each key. The bytes and rates are of the last three quarters. [The trial](region-churn-trial.patch) has the losers, behind switches.

| Design | Peak over fresh | Bytes written for each | Writes a step |
|---|---|---|---|
| The old cleaner | 2.40, and rising | 650 | 400 |
| Earlier and smaller sweeps that take the runs along, and no brake | 2.32, and rising | 630 to 700 | 390 |
| The old sweeps, and a brake | 1.61 | 1,000 to 1,140 | 160 to 180 |
| Earlier and smaller sweeps, and a brake | 1.56 | 1,370 to 1,490 | 150 |
| The same, taking the runs along | 1.50 | 900 to 1,010 | 220 to 250 |
| The same, moving a fifth of the region at once in place of an eighth | 1.55 | 840 to 950 | 210 to 280 |
| **An eighth, with a brake that foresees the sweep's copies** | **1.42** | 870 to 1,050 | 210 to 260 |
| That, with values in the leaves (`--inline-bytes 128`) | 2.37, of a fresh size that is 43% smaller | 1,140 to 1,300 | 160 to 190 |

At full size the winner peaks at 1.45 times (3.51 GB), for 800 to 970 B an overwrite. The old cleaner was at 1.85 after one overwrite of each key and at 2.47 (5.96 GB) after two, for 570 to 660 B.

**The price** is about 45% more bytes for each overwrite, and 40% fewer overwrites for each step, in a tenant that is overwritten flat out with over 896 MiB dead. The old rate was borrowed, since its cleaning was never done. The slowest
thousand steps let a quarter of the mean through, and a tenth as the brake first bites. At 1,200 writes a second (`measure large`, 2 million keys) chores wrote 1,740 B an overwrite, against 1,660 before.

**Taking the runs along** is what makes small sweeps affordable. A sweep that moves a sixth of the values rewrites every leaf. Pushes were rewriting the same leaves, about as often. Now the sweep does both, and since
it goes in key order, node segments die whole: dead nodes fell from about 40 B a record to 10 to 20.

**Values in the leaves** take about as much space at the peak, in bytes, and far less when fresh. They lose on bytes written, as in [region-values.md](region-values.md), and only move the problem to longer values.

**Not built:** cleaning one segment at a time from its own keys, which would free space as it goes. Moved values have no keys beside them, so it needs a new format, and each moved pointer would go through the runs.

## What the brake costs a flat-out `SET`

`scripts/bench set` had been 4 to 15% slower than 0.5.0 with 4 million requests, and no slower with 3.2 million. So it was run with 12 million (`--seconds 30`), at `9d5957e9`, on 32 virtual cores that ran nothing else.
The four builds ran in a random order, three times. To turn the brake off, `record_step` was given a mark of 2^50 bytes. In the last row `mark_bytes` itself was that large, which also stops the early folds.

| | Thousands a second | p99, ms | µs for each | Peak MiB | MiB written to the disk |
|---|---|---|---|---|---|
| 0.5.0 | 336; 446; 385 | 17.3; 12.6; 15.0 | 19.9; 15.4; 17.5 | 310; 295; 353 | 5,915; 5,876; 5,985 |
| **As it is** | **291; 379; 362** | **74; 58; 65** | 19.3; 16.2; 16.3 | 373; 367; 382 | 6,089; 6,103; 6,046 |
| No brake | 325; 438; 395 | 18.6; 13.8; 14.8 | 19.0; 15.1; 16.3 | 318; 321; 373 | 5,713; 5,736; 5,873 |
| No mark at all | 332; 408; 388 | 17.5; 15.0; 15.4 | 19.7; 15.2; 16.0 | 322; 379; 371 | 5,807; 5,760; 5,810 |

**The loss is real, and the brake is its cause.** The rate is 6 to 15% under 0.5.0's, and the p99 is four times as long. Without the brake the rate is within 4% of 0.5.0's, and the p99 within 2 ms.
By arithmetic, the short runs end at about the time that 896 MiB are dead, which would be why they never showed it.

The brake stays, since without it such a tenant's space has no limit. The p99 suggests that its waits are coarser than they need be. A finer brake was not tried, and these runs did not measure the space.

## Wrong guesses

**That the sweep's late freeing was the cause.** It costs an eighth of the live bytes. The cause was that nothing tied writers to the sweep: the second row shows better sweeps gaining nothing.

**That a likeness can shrink the step too.** With steps of 16 KiB, each step's path from the root was most of its output, and every design cost 4,000 B an overwrite.

**That each chore could begin with fresh credit.** Short chores then let through more than the brake did, and the peak was 1.8.

**That dead bytes are the signal.** Deleting most of a tenant makes far more of them than are live, and would have slowed those very deletes. The brake looks at growth: its mark comes down only as the region does.

## What is left

Other sizes of value are bounded, but not by 1.5: 1.64 with 32 B, 1.60 with 256 B, and 1.94 with 4 KiB, whose cleaning begins at 1.7 by design.
