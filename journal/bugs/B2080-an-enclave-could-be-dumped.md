# B2080: a crash could write an enclave's keys to its host's disk

## Found by

A model's review of the design, by reading: the Lua sandbox made itself undumpable, and the enclave did not.

## How it showed

An enclave aborts at a panic. Where core files were allowed, it then left one, with the fleet's key in it. The units set `LimitCORE=0`, but a node that was started any other way had no such limit.
Any process of the same user could also read its memory under `/proc`, unless the kernel was set to forbid that.

## Cause

Nothing asked the kernel to prevent either.

## Fix

`run_with`, through which every enclave starts, clears the dumpable flag and sets the hard limit on core files to 0, before it opens the platform key.

## Test

`pytest tests/clients -k B2080`. The key's file is a pipe, so the test looks at the moment when it is opened. On the build before the fix, the enclave dumps core.

## Cost

Only root can profile an enclave, or list its descriptors. Three tests of disk room do the latter, and now need root.

## What is left

Root reads its memory as before, and swap can hold it. A replica stays dumpable: it has its link's key and no tenant's.
