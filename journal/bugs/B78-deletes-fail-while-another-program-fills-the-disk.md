# B78: deletes failed while another program filled the disk

## Found by

The models that listed the known bugs, from the journal, the documents or an earlier check.

## How it showed

If another program kept filling the disk, deletes failed and a volume's program waited for ever. A host that was filled in its first second had no reserve.

## Cause

Each delete gave up 256 KiB of ballast before it wrote, though most need no new block, and the other program took that. What cleaning freed went the same way.
The ballast grew with the log's backlog only once a second.

## Fix

Once room that was given up has vanished, a write gets ballast only after it has failed. It gets a little more than it needs, which is set aside in its file at once.
What cleaning frees goes straight back into the ballast, and a chore ends early if its room has gone. The log grows the ballast itself, before it runs further ahead.

## Test

`test_deletes_work_while_another_program_keeps_filling_the_disk`, `test_disks_full_at_random.py`, and
`a_disk_that_is_filled_during_its_first_burst_still_takes_a_commit` in `crates/store/tests/failures.rs`.
`test_a_run_ends_though_another_program_has_taken_the_room_of_its_writes` is expected to fail, and so is
`test_deletes_work_beside_a_program_that_takes_each_block_as_it_is_freed`. In six runs of that, deletes stopped after 347 to 1,338 of 3,000. It passed once, on cores that were busy.

## Cost

A burst of writes now and then waits for the ballast to grow.

## What failed

Freeing blocks and taking them again is still a race, which a program that never pauses can win. No call moves blocks from one file to another. Renaming a prepared file
into a segment's place would cover only new segments, and a dead segment cannot become a prepared file without freeing its blocks.
So against a program that takes whatever is freed, any ballast only buys a fixed number of deletes. To do better a host would have to write new segments over dead ones, and
[R11 and R18](../../docs/internals/architecture.md#the-rules) rest on a file's never being used again.

A volume's program still waits if its writes were accepted before another program took their room. Room for that would have to be allocated, and not only booked: up to 96 MiB of ballast for each open volume, on its
owner and every mirror, which only its changes may use. That was not built. Ending the run after some seconds was weighed too. It would drop calls that have succeeded, which a wait keeps.

The random test's seed 11, with three copies and such a program on every disk, once had its deletes refused for a minute. Ending a chore early is a guess at the cause,
and that seed is too rarely wrong to confirm it.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: a host can swap files, stop clocks and withhold blocks, and a stranger is known only by its address. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.

A program's wait counts as open again, since allocating its room would end it. [B1085](B1085-mapped-stores-stall-on-a-full-btrfs.md) mends the case of a run that starts after the disk was filled.
