# B2820: a flooded owner sends a relayed pipeline away, and its writes get `UNKNOWN`

Nothing was lost or written twice, and `UNKNOWN` is a true answer. But these writes never ran, so they could have had `TRYAGAIN`.

## Found by

`scripts/bench flooded-pipelines`, on a loaded machine. See [overdue turns](../overdue-turns.md).

## How it showed

Two hosts shared one core, on a debug build, and each was offered 100,000 writes a second. Twelve clients sent pipelines of 3,000 `INCR`s, each to a counter of its own, and six of them through a relay.

In three runs, 14 of the 18 relayed clients got 800 to 2,300 `UNKNOWN`, and none of the 18 direct ones got any. Every counter equalled its count of successes. With no flood there was no error.

## Cause

The times are from one run with a single relayed client, whose trunk's bytes were counted every 0.1 s. The steps between them are by reading.

| Time, s | What happens |
|---|---|
| 0.1 | The relay sends the whole pipeline, so all of it has one deadline, at 4.1 s |
| 1.0 to 2.0 | 739 writes succeed. That gives the client time until 6.0 s |
| 2.0 to 3.9 | The owner refuses 704. It has only overdue turns, two a second, and refuses a batch or two in each |
| 4.1 | The deadline passes. Only the conversation can give a write more time, so the runner leaves (`Runner::begin`), and the relay must log in again |
| 6.0 | That has taken four overdue turns. The relay sends the rest again, with no time left |
| 6.5 | The owner has had no turn in which to refuse it. The relay gives the owner up, and answers `UNKNOWN` at once, with no time to ask the docket |

A direct client escapes since its runner holds only three batches, so the later ones get later deadlines.

## Fix

A flooded owner could refuse what is past its deadline instead of leaving, and refuse all its late batches in one turn. The first alone would not do: at a batch in each turn, 3,000 refusals take 12 s.

Both are now built. A flooded owner refuses a late batch that is not in doubt, refuses all that it has queued in one turn, and asks for the next within 50 ms. Its turns are also [pressing](../overdue-turns.md#pressing-turns).

## Test

No test in CI shows it. `scripts/bench flooded-pipelines --seconds 8` was run on two debug builds in turn, at a load average near 100. Before the fix it gave 0, 6,608 and 4,970 `UNKNOWN`, and after it none in three runs.
The second build also has pressing turns and [B3125](B3125-a-bulk-load-got-unknown-at-a-failover.md)'s limit, so the changes' gains are not known apart.

## Cost

On a flooded owner, a write that a reply had given more time is refused where it used to be sent again.

## What failed

The first guess was that a write waited in the tenant's line, whose clerk has no overdue turns. Twelve direct clients of a tenant with a hash, whose writes use that line, had no such silence.
