# Why `ZADD` and `LPOP` are slower than `SET`

## The problem

On a quiet machine, with one copy and no delay, `SET` keeps up with Valkey at `appendfsync always`, and commands that read before they write do not. The aim is half of Valkey's rate.
These are thousands a second, from three runs of `scripts/bench command-rates script-rates --against valkey --seconds 4`, before the changes below.

| | `SET` | `RPUSH` | `SET EX` | `ZPOPMIN` | `LPOP` | `ZADD` | A script of ten calls |
|---|---|---|---|---|---|---|---|
| Keelbox | 157, 140, 180 | 85, 85, 126 | 47, 45, 61 | 61, 55, 53 | 42, 44, 53 | 28, 32, 28 | 10, 12, 14 |
| Valkey | 127, 127, 158 | 179, 158, 180 | 115, 140, 158 | 126, 157, 208 | 158, 180, 210 | 98, 98, 158 | 45, 31, 45 |

All other timings here are from a machine with two to ten times as much work as cores, and are hints. The build was the tests', at `opt-level = 3`. `SET EX` and scripts were not profiled.

## The causes

**A write that reads holds its tenant's lock from its first lookup to its end,** where `SET` takes it once, to be applied. So such commands run one at a time, and more cores only add waiting.
In profiles of `LPOP` and `ZADD`, spinning for that lock was the largest item, at 11% and 13%. Switching and waking threads took another 14%, and no other function had 3%.

| A host's processor time for a command, µs | `RPUSH` | `LPOP` | `ZPOPMIN` | `ZADD` |
|---|---|---|---|---|
| Confined to one core | 14 to 18 | 20 to 24 | 21 to 25 | 28 to 33 |
| On six | 20 to 21 | 29 to 33 | 35 | 52 to 53 |

What each does under the lock, as a share of its transaction's instructions:

- **`LPOP`** drains a backlog, whose elements have reached the tree and are not cached. Two searches of the tree, for the key's meta and for the element, take 41%. Reading the value from its file, decrypting it and hashing it take 24%.
- **`ZADD`** descends [the counted tree](collections.md) to find the rank, which takes 25%, and then rewrites a node on every level, which takes about 40%. The host writes 1.1 to 1.3 KB for a member of 25 bytes.
- **In a large sorted set, a commit's changes share no lower nodes.** With a thousand members, a new score writes 0.4 KB. With a million it writes 4 to 6 KB, folding included, since two leaves and their parents are each
  fetched, rewritten, logged and folded for one change. Folding and the other background work then take 30% of the host's time. Ten million were not run again.

## What was tried

Times were too unsteady to judge by, so these are instructions, in thousands for a command. A host with 100,000 members and 20,000 elements was restarted under `valgrind --tool=callgrind`, and was sent 2,000 of each command, four at
a time. The figure is the inclusive count of `Job::run`, which is the transaction's body. It leaves out the kernel, and each row is one run.

| | `ZADD` | `ZPOPMIN` | `LPOP` | `RPUSH` | Kept |
|---|---|---|---|---|---|
| Before | 49.1 | 42.2 | 23.9 | 13.3 | |
| A node is changed by copying the two runs around the change, and not item by item | 41.8 | 31.9 | 23.1 | 13.2 | Yes |
| That, and a transaction remembers the last meta that it found | 39.0 | 28.4 | 20.3 | 9.5 | Yes |
| The first, with `NODE_BYTES` at 512 in place of 1,024 | 56.1 | 41.3 | 24.6 | 13.4 | No |

The first change does not touch lists, so their columns show the noise: up to 6%. On one core it took `ZADD` from 28 to 33 µs down to 24 to 30, and `ZPOPMIN` from 21 to 25 down to 17 to 21. With a million members its gain was lost in the noise.
The remembered meta helps only where one transaction names a key again, as in a pipeline, a `MULTI` or a script, and its gain in time was too small to see. Neither changes what is stored.

**Smaller nodes** were the other layout tried for the worst gap. The guess was that half the node would mean half the bytes. But the tree grows taller, and each level is another lookup and another write.
With a million members, `ZADD` wrote 3.7 to 4.0 KB in place of 4.4 to 5.1, and took 77 to 87 µs in place of 76 to 84.

**Reading a backlog ahead** is [a patch](pops-read-ahead.patch). At every 128th pop, a spare thread brings 128 later elements into the cache, so that they are not read and checked under the lock. On six cores `LPOP` ran at
49, 57 and 66 thousand a second with it, and 49, 52 and 66 without. It took 28 to 30 µs with it, and 27 to 29 without. That agrees with [an earlier try at lookups outside the lock](crew.md#lookups-outside-the-tenants-lock-no-gain).
A busy machine has no spare core to give it, so it is worth one run on a quiet one.

## What is left

The two changes take a seventh to a third off the work under the lock. `ZADD` and `LPOP` need nearly twice their rates, so **they probably still miss the aim, and so does a sorted set of ten million.** None of these was built:

- Have the thread that holds a tenant's lock run the transactions that wait for it. Nobody would spin or sleep, and the nodes would stay in one core's cache. The table of cores suggests up to 40% of `ZADD`'s processor time. [It has been built since](one-thread-for-a-busy-tenant.md).
- Store a leaf's members as separate entries of the region, with only counts in the tree. A change would write no leaf, but a rank would need a scan, and a scan passes deletions. That is a new format.
- A fold sorts keys by their first 15 bytes, and compares whole keys when those tie. Members' and nodes' keys begin with 9 bytes that they share, so they often do. That is 2 to 4% of a host's time under `ZADD`, outside the lock.
