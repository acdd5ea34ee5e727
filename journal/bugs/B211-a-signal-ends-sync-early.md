# B211: A signal ended `sync` before mapped stores were collected

## Found by

It was a lead among the known bugs. The model that tested programs and records showed it with a kill.

## How it showed

A program stored into each page of a mapping, called `sync` under a timer's signals, and made a folder. After a kill the folder was there, and up to 10,551 of 16,384 pages were old. 0.4.0 does the same.

## Cause

The call waits in a seccomp notification. Until we have received that, a signal ends it with `EINTR`, which `sync` cannot report. The program's next calls did not wait for the stores.

## Fix

Such a call still wakes our listening thread. While any file could be mapped, each change first makes sure that this thread is asleep and has missed nothing new. Otherwise it has those files
written back, and waits for their pages: `crates/run/src/volume/fuse/earlier_stores.rs`. Writes, truncations and punches do so when the kernel asks for their file's capabilities.

By reading, a kernel before 6.16 can still hold some of those pages back if another process syncs or truncates the same file at that moment.

## Test

`test_stores_come_before_a_call_that_follows_an_interrupted_sync`, in `tests/clients/test_volume_order.py`.

## Cost

One read in `/proc` for each change while a file is open for reading and writing. [The costs](../volume-fixes-cost.md) has the figures.

## What failed

Holding changes back from the moment the thread notices would miss most cases, since the signal wins just when that thread is slow. Waiting for the collector can deadlock, as it needs
locks that the waiting call holds. Linux passes `sync` to FUSE only in its newest versions, and only for root.
