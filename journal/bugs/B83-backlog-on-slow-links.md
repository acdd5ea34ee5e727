# B83: A backlog never crossed slow links

## Found by

The model that tested the ledger.

## How it showed

After 20 s with no leader, replicas joined by 10 Mbit/s committed nothing more.

## Cause

The leader put 50,000 anchors in one entry of 10 MB, and both ends gave a whole message 5 s. Calls for anchors and volumes had 2 s, whatever their size.

## Fix

A backlog and a collection go into the log 4,096 anchors at a time, and a collection drops what has been applied meanwhile. A follower and a caller wait as long as bytes arrive.
The leader gives a message the time that it would take at 1 Mbit/s. Calls with long replies have a minute.

## Test

`test_a_backlog_of_anchors_crosses_slow_links` in `tests/clients/bugs/test_ledger_outages.py`.

## Cost

A follower that goes silent amid an entry of 1 MB is dialled again after 13 s, where it was 5. Speed was not measured.

## What failed

Limiting each submission was not enough. Several collections still shared one round, and the script showed the fault again. Collected anchors now count towards a round's size.

The backlog still takes its 10 s to cross, and a tenant whose anchor goes to the leader meanwhile waits behind it and boots again. So the script's one run on the final code
was undecided: it saw tenants served 3 s after the repair, began its next try, and met `TRYAGAIN` for 6 s of that.

The test failed once in CI, in the setup of its second try: the witnesses did not reach 50,000 anchors in 120 s. Its load had found 167 of 196 tenants
still booting, which is likely the reason.
