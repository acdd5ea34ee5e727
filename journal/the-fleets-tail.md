# The fleet's tail

## The question

On one machine, 18 hosts have a p99 of 42 to 46 ms. On [72 hosts](riding-on-72-hosts.md) it was 65 to 103, and nothing measured said why. One machine has neither the cores for 72 hosts nor
a disk for each, so only separate machines can say which of these holds the tail:

1. the replicas' disks, which now take every commit;
2. the hosts' disks;
3. the number of messages, which a longer tick would cut;
4. the hosts' share of their machines' processors.

Those runs left one more question. Every fixed tick did better than the one that hosts choose, but the machines' noise changed as much between two runs. Does a pacer that ignores stalls gain, when the
designs alternate within one run, and does it still protect a group that hears 72 hosts?
