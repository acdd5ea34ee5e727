# A zone's loss and a restart, on many machines

## The questions

They were written before the runs.

1. **What fails when a zone is away, second by second, and what are the machines short of then?** One machine has no limit on packets, so the repair costs it little. One group is the least that has three machines in each zone.
2. **Does the whole fleet now pass through a zone's loss and a restart without making them worse?** Only 300 hosts have a trunk for nearly each relayed connection.
3. **Is the new code slower than 0.9.0 there, with direct connections?** [The one earlier pair of runs](fleet-packets.md#300-hosts-in-turn-with-090) suggested so.
