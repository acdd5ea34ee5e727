# B73: reads stall when the last mirror dies

## Found by

The model that tested clients' records under faults. The model that tested disks.

## How it showed

When the last mirror dies under a writer, reads of other keys wait 5 s and fail.

## Cause

A read waited for the newest commit, whatever it had looked at. A commit that no mirror could take therefore held up every read, and when its generation was given up, every
read that was waiting failed with it.

## Fix

Each entry has a basis: the commit since which it has been as it is. A read waits for the newest basis of what it looked at. A checkpoint takes effect only once the commits
that it folds are anchored, since every read rests on the tree. A generation that has failed sends no more anchors, but still has its reads confirmed before it ends.

A read of a key whose write is stuck waits for that write's fate, as R8 demands, and so does a listing or a count that includes the key. That fate used to take 5 s, and to fail the
read. Now an owner that has heard no other holder for 1 s, and takes no more writes, gives such writes up, and a read that saw one runs again in the next generation. That is no different from a read
that was submitted later.

## Test

- `test_reads_of_other_keys_go_on_when_the_last_mirror_dies_under_a_writer` in `tests/clients/test_failover_reads.py`
- `test_a_write_that_no_mirror_takes_is_given_up_and_reads_of_its_keys_are_answered`, beside it
- `test_a_pipeline_does_not_wait_for_a_commit_at_each_read` and `test_silent_mirrors_cost_a_tenant_one_boot`, beside it
- `an_answer_holds_from_its_basis_on` in `crates/region/tests/region/basis.rs`, over 40 seeds
- `a_read_need_wait_only_for_the_writes_that_it_looks_at` in the chain's model

## Cost

Eight bytes for each key of a commit that is in memory. More reads ask for a confirmation of their own, where they used to ride on an anchor. A generation that fails ends up to one
round trip later. Except in the middle of a pipeline, a Redis connection's next command waits until the writes that its read saw are durable, which is one sync. None of this was measured.

A write whose only mirror is away for 1 to 5 s gets `TRYAGAIN`, where it used to succeed late.

## What failed

The first fix had every read wait. The model that reviewed it found a pipeline of 8,000 pairs of transactions 30 times slower, and failing after 4 s. So a read in the middle of a pipeline
does not wait.
That fix also gave writes up while new ones were still taken, so paused mirrors made a tenant boot up to seven times.

`Session::confirm` first waited for no write either. A test used it to wait for a write whose client had gone, so it still waits for all of them, and `Session::check` does not.

Running a Redis read again only once its reply had failed was ruled out: later commands of its pipeline have run by then. Giving writes up whenever no mirror is whole was ruled out too,
since a slow mirror would then never get one through. Running a watched `EXEC` again made it answer nil, which the test of [B173](B173-exec-tells-of-a-lost-write.md) forbids.

## A read in the middle of a pipeline

It still failed with the write that it saw. Later commands have run by then, but in the same generation, so their writes have been given up too. So the runner now treats such a read as it does a fenced request:
unless a write behind it may have taken effect, it leaves, and the conversation sends the rest of the pipeline again. That costs nothing until a write is given up.

`test_a_read_in_the_middle_of_a_pipeline_outlasts_a_write_that_is_given_up` shows it. A read that ran in one transaction with a write of its own pipeline still shares that write's `TRYAGAIN`.
