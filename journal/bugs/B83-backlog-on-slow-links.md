# B83: A backlog never crossed slow links

## Found by

The model that tested the ledger.

## How it showed

After 20 s with no leader, replicas joined by 10 Mbit/s committed nothing more.

## Cause

The leader put 50,000 anchors in one entry of 10 MB, and both ends gave a whole message 5 s. Calls for anchors and volumes had 2 s, whatever their size.

With that mended, the backlog still crossed three times. A follower that kept 50,000 anchors was sent whole entries, though it had those very anchors. And each
booting tenant's read of its head collected them from every peer, and logged them again. That took 13 s and 32 MB on these links, so every tenant booted again.

## Fix

A backlog and a collection go into the log 4,096 anchors at a time, and a collection drops what has been applied meanwhile. A follower and a caller wait as long as bytes arrive.
The leader gives a message the time that it would take at 1 Mbit/s. Calls with long replies have a minute.

A leader that begins with a backlog logs it before it collects anything, and only names those anchors to its followers. A follower fetches any that it lacks, and is given the
time for that.

## Test

`test_a_backlog_of_anchors_crosses_slow_links` and `test_no_replica_is_sent_a_backlog_that_it_keeps_already`, in `tests/clients/test_ledger_outages.py`. In the
second, 200 tenants are now served after about 2 s and under 3 MB.

## Cost

A follower that goes silent amid an entry of 1 MB is dialled again after 13 s, where it was 5. Speed was not measured.

## What failed

Limiting each submission was not enough. Several collections still shared one round, and the script showed the fault again. Collected anchors now count towards a round's size.

The first test failed once in CI, in the setup of its second try. It cuts the links 12 s after the last repair, when 167 of 196 tenants were still booting, and the others
could not fill the witnesses in 120 s. The test was right, and is unchanged.

A leader that has not heard the backlog itself must still fetch all of it, at the speed of its link.
