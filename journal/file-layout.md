# How a file's bytes are laid out

## The problem

A stream wants large extents: each costs a frame, a digest, a tree entry and a trip to a blocking thread. A write of
4 KiB into a large file wants small ones, since a value cannot be changed in place. A filesystem will do both to one file.

## Options

1. **One layer, split on write.** A write rewrites what is left of the extents that it cuts.
2. **Two layers.** A small write is a patch over the base, and a window of 1 MiB is folded once half of it, or 256
   places in it, are patched.
3. Small extents throughout. Not built: at 16 KiB a 4 GB file has 250,000 entries for one transaction to name.
4. Extents that point into part of a shared value. Not built: the region would count and clean the whole value for each
   of them, so the quota would be wrong by up to 256 times.

Option 1 is the code of option 2 with `BASE_WRITE_BYTES = 0` in `files/extents.rs`. Both were run once with
`cargo run --release -p keelbox-enclave --example offsets`: a 256 MiB file, 32 requests at once, no delay to the
ledger. The 32-core machine had a load of about 100, so trust the bytes more than the rates.

| | Split on write | Patches |
|---|---|---|
| The first 2,000 writes of 4 KiB: written for each, cleaning included | 469 KiB | 4 KiB |
| their rate | 838/s | 8,854/s |
| The next 60,000: written for each | 30 KiB | 9 KiB |
| their rate | 4,569/s | 4,768/s |
| Then 4 KiB reads at random offsets | 35,416/s | 6,329/s |

Patches won, because the cost of a write is small from the first one, and a file never has more than a few hundred
extents for each MiB. Splitting leaves 4 KiB extents for good, which every later stream and removal pays for.

The last row is the price, and I had not expected it to be so large: a small read decrypts and hashes a whole 1 MiB
extent, and such values pass the cache by. Splitting wins there only because it has cut the file to pieces.
`Writer::with_extent_bytes` lets a caller who expects small reads choose smaller extents. The real cure is a value
that can be verified in parts.

## One transaction names the whole file

An upload could record each extent as it lands, under a hidden name, and be renamed at the end. A crash would then leave
garbage that something must find. Here the staged extents are only handles in memory until one transaction names them
all, so a cut-off upload, a crash and a takeover leave nothing in the tree. In the same way a download takes handles on
all its extents in one transaction, and so sees one version with no snapshot machinery. Multipart completion and copying
move handles, not bytes.

The cost is a transaction with an entry for each MiB, which is why a file is limited to 64 GiB, and that an upload does
not survive a boot of its tenant. Multipart uploads do, part by part.

## A file that could not be removed

After 1.9 million scattered small writes, deleting a file's extents was more than one transaction may write, so it could be
neither removed nor replaced. Well before that, the transaction would hold up its tenant for seconds. Truncation had the same fault.

| Option | Why not, or why |
|---|---|
| Bound a file's entries, by packing small patches together | Writes of 4 KiB still make millions of entries within one quota |
| Delete in several transactions | A crash, or a reader, would see a file that is half truncated |
| Give the bytes past each large truncation a new id | The list of ids in a file's metadata has no bound |
| Mark the extents as garbage, and make later writes wait for the collector | A volume truncates and appends in one transaction, and cannot wait |
| **Mark them, and let a write delete the garbage that is in its way** | Atomic, and an append pays only for its own place |

None of the others was built. The mark is one entry: the offset from which the file's extents are garbage. It is also the
collector's cursor. A replacement that leaves garbage takes a new id for its extents, which is format 2 of the metadata.

Extents of 256 KiB and more do not count toward a truncation's limit. So a streamed file is still freed by the transaction that
replaces it, and a tenant at its quota can overwrite a large object. The hourly sweep collects what a crash has left.

Folding wrote a whole window, zeros included, so 256 one-byte writes were charged 1 MiB. It now writes only the runs that hold
data, and fills holes of up to 64 bytes. Filling up to 4 KiB, as a file system would, charges the whole MiB for the same writes.

## Scans that ran past the file

The first version found extents only by scanning, and always looked in both layers. A scan cannot stop at a prefix, so it
walked over the deleted extents of neighbouring files, which would have made the removal of many files in falling order
quadratic. I found that by reading the region's scan, not by measuring. A file now records whether it may have patches,
a file of one extent is found by a lookup, and a scan asked for no more extents than the range must have. Aborting an
upload of 10,000 parts sent in falling order took 57 ms. Later the region got scans with an upper bound, which replaced that guess.
