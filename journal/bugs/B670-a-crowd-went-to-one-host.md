# B670: a crowd of sign-ups went mostly to one host

## Found by

`test_a_crowd_is_spread_over_the_hosts`, in CI. That run's message was lost, so its cause is inferred from the repeats.

## How it showed

Of 60 sign-ups at once on three hosts, one host got more than 30 in 22 of 300 runs on a busy machine. The most was 37. Only 13 runs gave each host 20.

## Cause

Creations that begin together share a round of questions, and each round counted only its own creations. A host learns of a creation some time after it was chosen. So all the rounds that asked it in that time found it the emptiest.

Also, a new tenant goes only to a host that the ledger has heard from, and `keelbox dev --tenants 0` did not wait for that. This was found by reading: none of the 300 runs left a host out.

## Fix

An administrator keeps one count for each host, in `tally.rs`, and raises it as it chooses the host. A host's answer only bounds the count: it is at least the answer, and at most the answer plus the creations that had not ended when the question was asked.
So the count is exact for one administrator, and still follows deletions, moves and other administrators. All of 300 runs then gave each host 20. `dev` waits until every host is heard.

Separate commands share no count, so many at once can still favour one host.

## What else was considered

Neither was built. Adding all the creations under way to the answer counts twice those that the host knows of, which can give another host twice as many. Choosing at random is uneven by chance.

## Test

`a_crowd_is_dealt_out_evenly_at_any_pace` and `a_host_that_deletions_have_emptied_is_filled_first`, in the simulator.
