# What the fixes of volumes in 0.5.0 cost

Three runs of each build in turn, on four cores of a machine whose load was 30 to 120 on 32, so only large differences mean anything.
0.4.0 is `af76db5`. The other is a development build with all the fixes. The ledger is 30 ms away.

| Case | 0.4.0 | 0.5.0 | Why |
|---|---|---|---|
| Append 4 KiB, µs | 84, 195, 69 | 237, 201, 131 | Three calls for one: [B24](bugs/B24-open-file-has-no-blocks.md), [B28](bugs/B28-shown-and-not-stored.md) |
| Overwrite 4 KiB, µs | 81, 129, 72 | 190, 133, 56 | Two calls for one: B28 |
| The same with a quota of 1 GiB, µs | 97, 59, 83 | 455, 190, 159 | Each write is checked: [B79](bugs/B79-large-writes-get-no-enospc.md) |
| Write 4 KiB past a new hole, µs | 86, 199, 75 | 2,143, 1,067, 1,479 | The kernel is asked about the gap: [B23](bugs/B23-zeros-in-an-append.md) |
| SQLite, a commit with a rollback journal, µs | 1,244, 2,952, 1,200 | 5,490, 2,018, 1,117 | |
| Run `true`, ms | 259, 288, 280 | 455, 390, 437 | The rehearsal reads the volume's root: [B31](bugs/B31-unexecutable-program-takes-over.md) |
| Run a program that prints 500 MiB, ms | 1,128, 1,089, 1,253 | 1,493, 1,261, 1,508 | That, and one more copy: [B131](bugs/B131-printing-a-file-hangs.md) |

The model that read the fixes timed 100 bytes, once. With a quota of 1 GiB a `write` took 127 µs against 66, and a `writev` 284 against 59.

## The last fixes

Development builds before and after them, in turn, on five cores of a machine whose load was about 30 on 32. Each figure is the median of one run, with a quota of 100 GiB.

| Case | Before | After | Why |
|---|---|---|---|
| Overwrite 4 KiB, µs | 34, 81, 68 | 97, 82, 112 | Two reads in `/proc`: [B115](bugs/B115-writers-pass-the-quota-together.md), [B211](bugs/B211-a-signal-ends-sync-early.md) |
| Append 4 KiB, µs | 56, 122, 110 | 138, 161, 158 | The same |
| `pwritev` of 4 KiB, µs | 75, 82, 69 | 212, 203, 259 | Another thread reads the caller's list of buffers: B115 |
| SQLite, a commit with a rollback journal, µs | 625, 1,334, 1,329 | 1,361, 1,818, 1,640 | All of those |
