# B2460: a probe hid that a link was backed up

**Fixed,** though it is not proved to be the only cause of the failed requests.

## Found by

The simulator's `no_generation_ends_for_waiting_while_links_that_are_backed_up_deliver`, on other seeds than its own.

## How it showed

At 0.25 Mbit/s with a stall limit of 700 ms, generations ended and requests failed on 2 of 37 seeds. [The patch that kept a link backed up for a second](../links-that-stayed-paced.md#the-simulator) cured neither.

## Cause

A host sends a probe behind a question that is overdue. That probe leaves late, and is answered with the question, so its own delay is short. It counted as a timely answer, which ended the standing queue.
Traces show links with no standing queue whose answers were 470 to 750 ms late. The step from there to the ended generations was not traced.

## Fix

On a link that is backed up, a probe that follows a question says nothing of the queue. Requests then failed on none of 65 seeds, which include those two.

On one seed of them, before and after, the story still fails because few commits ride from 2 to 4 s after the spell. Its p99 is 43 ms.

## Test

`a_probe_behind_a_long_question_leaves_its_link_backed_up`, in the budget's tests.
