# The fleet's packets, and what 0.10.0 does about them

## The questions

These were written before the runs.

1. **On machines like the fleet's, which of a request's segments go where, and why do commits go bare?** One machine has no tunnel and no neighbours, so it shows neither. One group is the least that has a replica with 36 hosts.
2. **Do the changes hold there, each beside the build before them?** The same group can say.
3. **Does the whole fleet meet its aims, direct and behind a balancer, in turn with 0.9.0?** Only 300 hosts have a trunk for nearly each connection, and a slowest tenth.
