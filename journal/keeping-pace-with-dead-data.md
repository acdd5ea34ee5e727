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

## What was kept

The sweeper counts what is written during a step. Past 16,384 entries, the clients that write wait for the step's end. That also lets the dry run finish. The next step does three times the count, so it gains on them.

Only a transaction of 64 entries or more counts, or waits. So a single small write never stands in this queue, and does not make steps longer. Very many small writers could still outrun the sweeper. They then meet the quota, and wait there.
The wait ends after a second whatever happens, so a sweeper that is stuck slows bulk writers and fails none.

## What it costs

Four clients pipelined 600,000 `SET ... EX 600` to one host, in six alternate runs of each build on the same busy machine. Before, they did 39,000 to 62,000 a second, with a median of 53,500. After, they did 26,000 to 62,000, with a median of 44,000.
So such a load may be a fifth slower, within wide noise. Part of that is the storing of deadlines, which used to be left for after the load. A load that leaves no work for the sweeper never waits.

## Rejected by reading

| Option | Why not |
|---|---|
| Each write deletes some dead members itself | It puts scans, and reads of the disk, into the path of every write |
| Leave dead data out of the quota | Its size is not known without reading it, and the quota would no longer bound the disk |
| Wait only for the dead data that was there when the write came | A deleted collection's mark has no date. It would give `OOM` sooner to a tenant that is truly full |
