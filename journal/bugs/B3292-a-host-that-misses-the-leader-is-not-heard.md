# B3292: a host that reaches two replicas, but not the leader, is not heard

## Found by

A model, testing the archive.

## How it showed

**It is open.** The ledger and two hosts went back. A third host remembered, and one of its three paths to the ledger was down. When that replica won the election, the wait for hosts ran out, and an overwritten value was served and written on. That was 3 of 6 starts. The others refused the tenant in 0.4 s.

## Cause

A host gives its landmarks only to the leader. A follower that is greeted with a landmark which it lacks keeps that host waiting, and tells nobody.

## Fix

None has been tried. Followers could pass such landmarks on to their leader.

## Test

`pytest tests/clients -k B3292`, which is expected to fail. It passes when another replica leads.
