# A greedy tenant in the hostile host

## The problem

One tenant could stop a host with a costly `SCAN` or take gigabytes with a small transaction, and failover then carried it to the next
host. Each such fault had been found by hand. Fixing the known ones says nothing about their siblings.

## The design

An abuse is data: some bytes, a number of connections, what the client does after sending (repeat, stall or hang up), and how it
reads (everything, slowly or nothing). The known faults are a few of these. The rest are drawn from forms such as `MSET kv...`, with each
size either at its limit or spread evenly over the orders of magnitude below. All connections share one buffer, so the attacker stays small.

It runs on threads of its own, or the neighbour's waits would measure the attacker's TLS. An enclave that passes its cap is restarted at
once, since it may go on to take the whole machine. The neighbour's p99 is printed and never asserted.

## What it found

| Build | Result |
|---|---|
| Before shares | In 4 episodes, 2 passed the memory cap, and the neighbour's p99 reached 15 s |
| With shares | In 18 episodes, at most 290 MiB. In 3, the neighbour's requests or new connections timed out. All strangers stood in one queue for the processor, so a login waited behind the whole flood. New connections now go first |
| Later, in a round of every fault | With six tenants filling the host's memory, the neighbour's tiny S3 uploads got `TRYAGAIN`. Charges that cannot be refused had filled the part that is kept for small tenants. That part is now set aside |

The machine was heavily loaded in those runs, so their waits say little. On a virtual machine of its own, three episodes of seed 1 gave the
neighbour no error, a p50 of 43 to 47 ms and a p99 of 90 to 109 ms. That misses the bar of 50 ms, and the cause was not found. Each enclave
there has two threads, the fleet's other load goes on, and that machine's processors often waited for its host's. No run without abuse was made to compare.

## Wrong guesses

- "No tenant changes generation" was too strong: placement moves tenants for balance, and brings them home. Only tenants that were placed by hand are judged.
- Six tenants with 4,000 connections each used up our own descriptors, and the neighbour reported that as the fleet's error.
- A clock past the year 9999 was expected to change nothing. The HTTP library cannot format such a date, and the connection closes. A host can
  close connections anyway, so that is allowed, and the files are probed again once the clock is right.
