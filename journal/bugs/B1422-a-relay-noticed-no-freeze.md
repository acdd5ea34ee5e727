# B1422: a host that only relayed noticed no freeze

## Found by

A new test of [B4](B4-woken-host-runs-an-abandoned-write.md), which still failed with that bug's fix.

## How it showed

A host had restarted, and owned no tenant. It was frozen with its clock for over 5 s, never logged that the ledger's time had leapt, and relayed an old write over a newer one.

## Cause

A leap was measured from the last reading that had an upper bound. Only anchors, fences and confirmations get one, so a host with no tenant had none.
An idle owner's grew old, and the allowance for drift then hid a freeze of 3.6 s for each hour.

## Fix

If there is no such reading from the last minute, the host goes by the lower bounds that come with every answer and heartbeat (`Reckoning` in `ledger-client/src/time.rs`).
It carries the greatest forward by its own clock. So a late answer or a stalled ledger cannot set it back, and make the next answer look like a leap.

## Test

`test_a_host_that_hears_the_ledger_late_relays_no_old_write_over_a_newer_one` for a host with no reading, and two unit tests in `time.rs`.

## Cost

If all of a host's answers since its start have been over a second late, the first prompt one looks like a freeze. The writes of that moment get `TRYAGAIN`.

## What failed

A confirmation of nothing at fixed times was considered. It would make the ledger ask a majority for idle hosts, and take a host that is booting for one that serves.

The greatest bound at first never fell, so a host stayed blind after the ledger's clocks had been set back. The model that tested the fixes found that.
It now follows a time that has moved behind it for 30 s. A freeze in between, of no more than the step, still goes unnoticed.
