# B829: an archive that was put back during a round lost its good manifest

## Found by

The model that tested the archive.

## How it showed

The bucket was put back to an earlier, whole state while an archiver was in a round. No point of the tenant could then be recovered, though `--once` exited 0.

## Cause

The archiver's next manifest was now the highest, and rested on objects that were gone. It built on that one, and deleted the good one.

## Fix

A writer deletes only the manifest that it built on, and only once it has found that one, its own packs and its own manifest in the store. A writer that finds several manifests checks that the highest is whole, and otherwise
goes on from the one that is. [The archive's manifests](../archive-manifests.md) says what gap is left.

## Test

`pytest tests/clients -k B829` puts the bucket back before a pack and before a manifest. A test in `crates/archive` does it at each of a round's first 20 requests.

## Cost

A commit makes one `HEAD` for each of its packs, one more listing, and two more small reads. A shard that has several manifests, none of them whole, takes no points until it is mended.

## What failed

The first fix let a writer trust that the manifest it had created was still its own. The model refuted that in 15 steps: the store goes back, another writer creates the same number, and the first reports a point that is nowhere.
