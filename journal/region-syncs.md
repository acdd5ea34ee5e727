# A sync for each region, or one for a batch

## The problem

Each tenant's commit is an append and an `fdatasync` on its own file. In a profile of one host at 100,000 writes/s over
133 tenants, `fdatasync` was 21% of the enclave's CPU time, more than all of the region's own code. A host-wide journal
is not open to an owner, whose tenant folder must hold all acknowledged data.

## The options

All three are in `crates/region/examples/measure/syncs.rs`, on bare files: 133 tenants, 800-byte writes at random times.

- **Append**, then sync that file.
- **Overwrite** a file already filled with zeros, so that the sync has no metadata to write.
- **Batch**: append, then share one `syncfs` with the other waiting tenants.

One run of 2.5 s each, on ext4 without a journal, on a 32-core machine at a load average near 90 with other programs
writing to the same filesystem. Only large differences count.

| Load | Append: p50, p99, cores | Overwrite | Batch |
|---|---|---|---|
| 1,200 writes/s | 0.6 ms, 3.4 ms, 0.14 | 0.5 ms, 2.8 ms, 0.13 | 1.8 s, 3.0 s, 0.06 |
| The same, beside an upload of 500 MiB/s | 0.5 ms, 5.2 ms, 0.36 | 1.2 ms, 8.1 ms, 0.37 | 2.5 ms, 168 ms, 0.53 |
| 250,000 writes/s | 9.8 ms, 33 ms, 2.7 | 5.2 ms, 14 ms, 3.1 | 20 ms, 50 ms, 0.6 |

## Why append stays

Batching saves three quarters of the CPU time, but `syncfs` waits for every dirty page on the filesystem. The 1.8 s in the
first row was other programs' data; on a host of our own it would be uploads and checkpoints. It also cannot say whose
write failed, so one bad file would reboot every tenant.

Overwriting is no better at the real peak. Flat out it may halve the wait, but that leaves out writing the zeros, which
doubles the bytes written. A file's length would also stop showing that it has been rewound. It is worth measuring again
on a quiet machine if the sync becomes the limit on a host's rate.
