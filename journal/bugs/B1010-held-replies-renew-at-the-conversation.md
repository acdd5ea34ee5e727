# B1010: a reply behind a time-out still doubled a pipeline's wait

## Found by

The simulator, at seeds 187 and 241 of the stock clients on 761d7537. Seven of seeds 0 to 299 failed. The other five are [B1011](B1011-a-slow-read-renews-a-pipeline.md).

## How it showed

A pipeline's first writes got `UNKNOWN` at 4 s, and its last nothing by 5 s. The client sent all again. At seed 187, three increments ran twice. At seed 241, a later attempt was refused with `TRYAGAIN`, though the first had taken effect.

It takes a client that gives a whole pipeline one time-out and is not known as go-redis. It was not shown on real nodes.

## Cause

The gate and the conversation each keep a time of last progress, and [B1102](B1102-held-reads-renew-a-stalled-pipeline.md) mended only the gate's. A reply that was held behind the first write came a few milliseconds before the conversation's deadline, and gave the rest 4 s more.

## Fix

That of [B1011](B1011-a-slow-read-renews-a-pipeline.md), which also has the test. A held reply is one more reply that comes after a stall.

## What failed

The first guess was a write that ran after its own `TRYAGAIN`. Printing each attempt showed that an earlier one had timed out.

A trial took a failure after 3.6 s or more for a time-out, and let no reply to an earlier request renew. It mended seed 241 and not B1011, so it was dropped.
