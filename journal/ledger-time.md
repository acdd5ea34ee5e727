# The ledger's time

This is the first design, in which the leader told the time. [A majority now does](majority-time.md).

The host sets an enclave's clock. Set back, it made `If-Modified-Since` answer 304 after an overwrite and revived expired URLs. Set ahead, it
swept acknowledged uploads. Key expiry would have added the same faults to every read. So time had to come from the ledger, on the answers that
gate replies anyway. It must never go back, no one replica's clock may move it, and a read must bring the present time.

## Where the time comes from

| Option | Why not, or why |
|---|---|
| The sum of the leaders' monotonic steps, which retention already used | It is no calendar time, and it loses every outage |
| The leader's wall clock, with a cap on each step | One wrong leader drags it away at the cap's rate, and a week's outage takes weeks to make up |
| The median of the wall clocks | With one replica of three down there is no median, and either of the other two may be the wrong one |
| **Two bounds from a majority, and the monotonic clock between them** | Kept. It jumps forward only to what a majority has reached, and slows only when a majority is behind. Two clocks that disagree do neither |

A peer's clock is known only as of some moment between the question and the answer. The first sketch used one offset for each peer, so two
late answers would have slowed the time and then made it jump. The forward bound now takes each reading as made at the answer, and the backward
bound as made at the question, so a delay only widens the gap between them.

The leader's monotonic clock is one replica's clock too, and the simulator jumps it by a minute. A stall looks the same from inside. So a gap
of over 60 ms between two readings counts as nothing, and the next round waits until a majority has said how much time has passed.

## How a read gets it

| Option | Cost |
|---|---|
| Tell the time of the last entry | An idle group is 500 ms behind, and a lifetime would start that early |
| An entry for every round | Every read pays a sync on two replicas |
| **Each entry allows times up to 40 ms ahead** | Kept. Reads need an entry at most every 40 ms, and still get the exact time. The next leader starts at the allowance, so at most 40 ms ahead, and loses that at half speed |

None of these was timed: the first is wrong, and the third is the second with fewer syncs.

## What it does not survive

A majority of clocks set far ahead takes the time with it, and it then runs at half speed until the truth catches up. Refusing such a jump would
also refuse the end of a long outage. Retention must not be cut short even then, so a record ages by the lesser of the ledger's step and the
leader's monotonic step, at most a second for each entry.

Commands and snapshots gained the time as a last field, which format 1 lacks and reads as zero. The first leader then jumps to the present.
