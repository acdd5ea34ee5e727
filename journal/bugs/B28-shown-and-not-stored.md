# B28: A punch's edge, and a write to a set-id file, were shown and not stored

## Found by

The model that built the single cache of a file, which wrote it down in [its notes](../volume-one-cache.md).

## How it showed

By reading only. Programs aimed at them then hit both: the edge changed after 143 of 1,000 punches, and 25 and 35 of 600 killed writes vanished.

## Cause

An edge is read back from the kernel's page up to 500 ms after its punch, and `truncate` or `fadvise` could drop that page first.

With `FUSE_HANDLE_KILLPRIV_V2`, the write that takes a set-id bit away goes past the write-back, and a kill takes that call away. We took the bits away
beforehand, but could not foresee every such write.

## Fix

A truncation first settles the file's edges. Before a punch is answered, the pages of its edges are pinned in pipes until they have been read back. If one cannot be pinned, the run ends.

The kernel now drops set-id bits and capabilities itself, so no write goes past the write-back. All our code for that is deleted.

## Test

`tests/clients/test_volume_pages.py`: the tests marked B28. See also [the runs on other kernels](../volume-kernels.md).

## Cost

The kernel asks for a file's capabilities before every write. [The costs](../volume-fixes-cost.md) has the figures. A punch that does not end on pages' borders reads up to two pages.
So the test that a punch leaves the other pages in the cache now counts those two as well.

## What failed

Ending the run when such a page is read again was weighed. It cannot be told from a plain write after the punch.

The first fix pinned a page while its write-back waited for our answer. That could wait for ever, so it was given up after 1 s or when descriptors ran out. And kernels that copy
pages for write-back could drop one before it was pinned.
