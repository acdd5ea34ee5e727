# B88: a flood starved other strangers, and a tenant through them

## Found by

The model that tested neighbours.

## How it showed

While one source kept 1,500 handshakes queued, another source's connection that had once been refused got no answer at all. A wrong login could be handed a tenant's lock
and then never run, which stopped that tenant's writes.

## Cause

Among the strangers' tasks, new connections always went first.

## Fix

An old task gets one turn in eight while new ones wait, and the sources of old strangers take those turns in rotation.

## Test

The two tests of B88 in `tests/clients/test_fairness_neighbours.py`, and `an_old_stranger_gets_its_turn_whatever_another_source_sends`.

## Cost

Handshakes lose up to an eighth of their turns while old strangers are busy. Not measured.

## What failed

Nothing was tried first. A login still queued for its tenant's lock, and once it was handed that, kept it until its own next turn.

So that wait is now left to a task which needs no turn among the strangers (`Session::submit_for_stranger`). `a_login_that_gets_no_turn_does_not_keep_its_tenants_lock` in `crates/enclave/tests/shares.rs` forces the case.
