# Volumes on other kernels

`scripts/test-kernel` ran Debian's 6.1.197 and 6.12.124 under qemu, with no acceleration and with a fleet inside. Both write back copies of FUSE's pages, which Linux stopped in 6.16.
Debian has no 6.6, the oldest that the manual allows, so that is only bracketed. Each test ran once, and many did not run at all: one takes up to five minutes there.

| Tests | 6.12 | 6.1 |
|---|---|---|
| A stall amid an append, and appends side by side ([B23](bugs/B23-zeros-in-an-append.md)) | Pass | Pass |
| Twelve kills amid appends; `SEEK_HOLE` amid a write | Pass | Not run |
| The edges of 1,000 punches ([B28](bugs/B28-shown-and-not-stored.md)) | Pass | Not run |
| Direct reads into a mapping ([B27](bugs/B27-direct-read-into-a-mapping.md)), with the code before the last fixes | Pass | Not run |
| An interrupted `sync` ([B211](bugs/B211-a-signal-ends-sync-early.md)) | Six cases pass | Two pass, four not run |
| A storm of 500 steps that spares its workers | Pass | Pass |
| A storm of 150 steps that kills them | The bytes are right, and [B29](bugs/B29-a-kill-fails-anothers-call.md) shows | Not run |
| Three crashes in a storm | Pass | Not run |
| pjdfstest, leases, and four tests of the quota | Pass | Not run |
| Writes that leave holes take under 4.9 s | **Fails,** in two runs of two | Not run |

The last is probably the emulation. In the first run a write took 11.6 s. In a shorter program of the same kind the slowest took 6.0 s, and 5.6 s with no holes.

So no kernel is refused by its number. The emulation changes timing, and a race that it does not meet may still be there.
