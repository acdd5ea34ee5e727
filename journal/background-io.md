# Keeping checkpoints and cleaning out of the tail

## The problem

One hot tenant at 10,000 writes/s had a p50 of 32 ms and a p99 of 36 to 41. With its files in memory the p99 was 32.0. A trace of
the disk's requests beside the slow system calls showed three causes, each stopping every sync on the disk for 5 to 15 ms:

1. Removing an 8 MB segment. The filesystem discards the blocks inside `unlink`, and all three copies do so at once.
2. A chore's output, 10 to 30 MB in a clump, on the owner and both mirrors.
3. A mirror's folder, synced once for each turn of the journal, with up to 32 MiB unsynced.

The last two hid for a while. The device's own time for each request stayed under 1.1 ms, because only one large request fits its
ring and the rest wait in the kernel. A wrong lead cost more: compilers running on the core that takes the disk's interrupts gave
stalls of the same length, so the trials below ran on machines of their own.

## Removing files

| Option | Outcome |
|---|---|
| A pause after each removal (as it was) | Spreads the stalls out, and leaves each as long |
| Use a dead segment's file again | Not built: a sleeping clone may still write to it, and a length would no longer show a rewind |
| **Unlink, then truncate the open file 512 KiB at a time, on one thread** (`c98c796`) | The longest request fell from 5.4 to 1.1 ms for the hot tenant, and from 12.4 to 2.4 at 100,000 writes/s, where the p99 fell from 60.6 to 51.3 ms |

It lives below the `Disk` trait, so the ledger's expiry gets it too, and nothing above can tell. It leaves alone a file with another
name, and on a disk that is short of space it frees at once. A review found that it could shorten a file before the removal
was durable, so it now syncs the folder first.

## Chores and mirrors' folders

`scripts/bench hot --seconds 20` at `854cf1f`, which reads these sizes from the environment, on three idle 8-core machines.
Each cell is p99/p99.9 in ms.

| | Machine 1 | 2 | 3 |
|---|---|---|---|
| Steps of 1 MiB, synced every 4 MiB | 39.1/46.1 | 36.3/44.2 | 35.5/40.9 |
| Steps of 256 KiB, each synced, 1 ms of rest | 36.6/42.0 | 36.7/44.1 | 35.3/39.6 |
| Only a mirror's folder synced every 512 KiB | 35.1/37.2 | 33.2/34.5 | 32.9/34.1 |
| Both | 35.0/37.0 | 33.0/34.1 | 33.3/34.4 |
| Both, with 3 ms of rest | 34.9/36.4 | 33.0/34.0 | 33.0/33.8 |

So for the hot tenant it was nearly all the mirrors' folders, and not the chores that had been blamed first. Paced chores count on a
busy host, with no mirrors: the p99 went from 49.0 to 47.7 ms at 100,000 writes/s, and from 62.2 to 56.2 at 200,000 (one run of 30 s
each). Both stay, with 2 ms of rest. They cost about 8% more disk bytes for the hot tenant, and nothing measurable in memory or boot.

A paced chore moves at most about 100 MB/s. So it stops resting, and syncs in large pieces again, long before writers would be held.
