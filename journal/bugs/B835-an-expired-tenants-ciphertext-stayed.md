# B835: an expired tenant's ciphertext stayed, and `forget` could not erase it

## Found by

The model that tested the archive.

## How it showed

A small deleted tenant shared a pack with a large idle one. Its time ran out, its name was used again, and `forget` exited 0. Its bytes were still in the pack.

## Cause

A pruning dropped the tenant together with its list of packs. A pack that is over half live is never rewritten.

## Fix

A tenant that runs out taints its packs, as a forgotten one does, in the commit that drops it. A taint ends only once its pack has been deleted.

Two more ways to leave bytes in a folder were found by reading, and have no test. The library does not sync a folder after a deletion, and leaves out of a listing any file that it cannot examine. `folder.rs` now does both itself.
Bytes that an earlier release has left have no trace, and stay until their pack is rewritten.

## Test

`pytest tests/clients -k B835` looks for the tenant's public key in every object.

## Cost

Each pack that has a byte of an expired tenant is rewritten.

## What failed

Nothing else was tried.
