# Keeping pace with dead data

## The problem

Expired keys and deleted collections are freed in the background, and count toward the quota until then. Writers could make them faster than the sweeper freed them.
So a tenant with little alive got `OOM` ([B1806](bugs/B1806-dead-data-gave-oom.md)), and `DBSIZE` took longer and longer ([B1807](bugs/B1807-dbsize-swept-and-blamed-the-disk.md)).

Two loads show it, each with eight writers and lifetimes of a second. One writes lists of 1,000 under a quota of 256 MiB. The other writes lists of 50, and times `DBSIZE`.
The figures are from one run each, of a development build, on 32 cores with a load average of 60 to 100. They show the shape, and are no benchmark.

## What was tried

| Design | Quota used, with under 12 MiB alive | `DBSIZE` |
|---|---|---|
| 0.8.0, as reported | All, and `OOM` | 41 s, and an error |
| Writes wait at the quota, reads delete no members, and steps grow with what is written | All after 40 s, but no write was refused | 0.3 to 24 s |
| The same, and bulk writers wait for a slow step | 4 to 17 MiB, for 90 s | 0.06 to 0.51 s |

The three parts of the second row were not measured apart. Only the waiting can have ended the `OOM`, since the quota still filled.

## The wrong guess

The first guess was that the sweeper got too few turns: one step of 1,024 members for each round of eight writers. So a step was made to write three entries for each that clients had written since the last, up to a sixteenth of a transaction's memory.

A trace of each attempt showed otherwise. In one run of 20 s the sweeper took 67 steps. A step that ran from memory took 1 to 25 ms, but many first needed a dry run, and those took 0.3 to 1.4 s.
A scan must first put all recent writes in order, and a dry run does that while the writers go on. So the faster they wrote, the longer a step took, and they added up to 300,000 entries during one.
No size of step makes that up within its memory.

## The second wrong guess

Next, the clients that wrote 16,384 entries during a step waited for its end, and the next step did three times their count. That kept pace, but a large step runs alone, so small writes waited for it ([B1931](bugs/B1931-small-writes-waited-for-long-sweeps.md)).

One client repeated `SET ... EX 2` for 10 s beside three bulk writers, with one host and 2 ms to the ledger. These are three runs of development builds, side by side, at a load average of 80 to 100.

| Design | Beside lists that live 1 s: median, p99 in ms | Lists written | Beside `SET ... EX 600`: median, p99 | Thousands of keys written |
|---|---|---|---|---|
| No pacing, as in 0.8.0 | 25 to 61, 60 to 167 | 1,776 to 2,808 | 28 to 65, 86 to 171 | 440 to 610 |
| Steps that grow | 6 to 16, 119 to 376 | 928 to 1,968 | 17 to 31, 200 to 349 | 330 to 575 |
| Short steps and a debt | 17 to 33, 43 to 113 | 1,168 to 2,552 | 19 to 35, 59 to 103 | 335 to 630 |

## What was kept

Steps stay short. A sweep owes three entries for each that is written during it, and each step pays what it writes. While it owes more than 49,152, the clients that write wait. That also lets a dry run finish.
Under the two loads above, the quota's use stayed at 5 to 18 MiB for 90 s, and `DBSIZE` took 0.02 to 0.56 s.

Only a transaction of 64 entries or more counts, or waits. So a single small write never stands in this queue. Very many small writers could still outrun the sweeper. They then meet the quota, and wait there.
The wait ends after a second whatever happens, so a sweeper that is stuck slows bulk writers and fails none.

## What it costs

Four clients pipelined 600,000 `SET ... EX 600` to one host, in six alternate runs of each build on the same busy machine, with steps that grew. Before, they did 39,000 to 62,000 a second, with a median of 53,500. After, they did 26,000 to 62,000, with a median of 44,000.
So such a load may be a fifth slower, within wide noise. Part of that is the storing of deadlines, which used to be left for after the load. A load that leaves no work for the sweeper never waits.

## Rejected by reading

| Option | Why not |
|---|---|
| Each write deletes some dead members itself | It puts scans, and reads of the disk, into the path of every write |
| Leave dead data out of the quota | Its size is not known without reading it, and the quota would no longer bound the disk |
| Wait only for the dead data that was there when the write came | A deleted collection's mark has no date. It would give `OOM` sooner to a tenant that is truly full |
