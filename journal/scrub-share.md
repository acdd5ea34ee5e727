# The scrub's share of the disk

## The problem

Each folder was read through every 45 minutes, whatever the host held. For 1.2 TB that is about 500 MB/s and 0.8 cores for ever. It went through the page cache, so it evicted what clients read, and could check
the cache in place of the drive. It also [excused a slow disk](bugs/B324-the-scrub-excused-a-slow-disk.md).

## How much

| Option | Verdict |
|---|---|
| A rate in bytes | Any default is wrong by ten times on some disk |
| Measure the bandwidth at the start | A start is when the disk is busiest, and a cloud disk's speed changes |
| **A share of the time:** one step at once, and a rest of nine times what it took | It needs no figure. A step's time includes its checking and its wait for a thread, so it bounds the processor too, and yields under load |

One read at a time gets less than a drive's whole bandwidth, so the true share is smaller. A disk that is throttled by a bucket of credit is the exception: its reads are quick until the credit is gone. `--scrub-share` is for that.

## In what order

A plain queue for the turns starves. The mirrors had one task and each owned tenant its own, so two thirds of the bytes would have had one turn in 134. With a task for each folder, small folders that are due every 45 minutes
would still take all but a sliver from a large one. So the folder whose last pass ended longest ago goes first, and the host goes round all its bytes.

That order has to outlast the process, or a host that restarts more often than a round takes reads the same folders for ever. So `scrubbed` has a second format, with the age of each folder's last pass.
The same ages give `keelbox_scrub_age_seconds`. The first version stored times of the wall clock, which an enclave must never read, as a test pointed out. Ages in running time give the same order, and leave out only the time for which the host was down.

## Past the cache

`Open::PastCache` reads with `O_DIRECT`. Reading as usual and then dropping the pages would drop those that clients had brought in too.

A step is now one whole frame of the greatest size. With 1 MiB exactly, each frame of a large file was read in part and then again, which the cache had hidden.

## Figures

`scripts/bench scrub --host-size 1500MB --seconds 15`, on a busy machine: 0.5.0 and this design both read 11 to 12 MB/s, since so small a host is within its share. 0.5.0 left 238 MB in the page cache, and this design none.

`crates/store/tests/scrub.rs` counts the share on a simulated clock, and restarts a host four times a round.
