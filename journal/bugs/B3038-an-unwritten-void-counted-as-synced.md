# B3038: a void that was never written counted as synced

## Found by

A model, testing the archive.

## How it showed

One mirror was down, and the owner's write to `heads` gave `EIO`. An upload still got `TRYAGAIN`. After the loss of the ledger and of one disk, `reinstate` brought it back.

## Cause

The write of a memo dropped its error, since a failed memo had once been only an older one. The sync then succeeded. A host with no head also reported success without a file.

## Fix

A memo is appended as a head is. A failure fails the save and gives the file up, so the next save begins a fresh one.

## Test

`a_void_that_cannot_be_written_is_not_saved`, in `crates/mirror/src/seen/file.rs`.

## Cost

Such a write gets `UNKNOWN`.
