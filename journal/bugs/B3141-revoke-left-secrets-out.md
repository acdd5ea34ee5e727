# B3141: `host revoke` left out tenants whose secrets the host had seen

## Found by

A model, testing the archive. No release had it.

## How it showed

The command listed "the tenants whose secrets it may know", and the runbook said to replace those. It left out each tenant whose login the host had relayed, and the source of each clone that it had built. With none listed it said nothing.

## Cause

The list comes from the fences, which name only holders. Nothing records a relayed login or a loan of a key.

## Fix

**In part.** The command and the runbook now say that the host may know any tenant's secrets, and why. No honest list can be shorter for logins, since any host may relay for any tenant.
A borrowed key is still not listed or changed by itself. That needs a fence on the source which names the borrower, and has not been tried.

## Test

`pytest tests/clients -k B3141`. The one for a clone's source is expected to fail.
