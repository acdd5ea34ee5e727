# How lists, sets, sorted sets and streams are laid out

## The problem

Queues, limiters and leaderboards need these kinds, and a change must cost the same at any size. The region is one ordered map that scans only
forward, and a deleted key stays in a scan's way until a chore clears it. A queue deletes at its front all day. A client that kept taking a
hash's first field had already shown the result: each scan passed all its earlier deletions. [The manual](../docs/internals/records-details.md#how-it-is-stored) has the bytes.

## What was chosen

Every kind has one header under its key, and its members under a number, as hashes had. So deleting or renaming one changes only the header. The options
in the last column were weighed by reasoning, and not built.

| Kind | Layout | Why not the other way |
|---|---|---|
| List | Each element under its position, with no holes. A pop is a lookup, and never a scan | Linked elements make `LINSERT` cheap, but `LINDEX` and `LRANGE` linear. Moving the shorter side costs no more than the search that `LINSERT` and `LREM` make anyway |
| Set | Members fill slots from 0, and each name leads to its slot | With names alone, `SPOP` must scan from a random point, which is uneven and passes deletions |
| Sorted set | Name to score, and a B+tree with counts whose nodes are entries | An index by score alone makes `ZRANK` linear, and cannot be read backwards. A skip list takes a lookup for each step, where a node takes one for each level |
| Stream | Each entry under its id, and again, empty, under the id inverted | Backward scans in the region would need a second cursor through every layer, for `XREVRANGE` alone |

Streams and hashes still scan. So the region remembers, in memory, ranges in which a scan found only deletions, and the next scan jumps them. That mends hashes too. Forgetting one costs one more pass.

A sorted set's nodes are never merged, since a removal must add no byte: it has to succeed for a tenant that is past its quota.

## What each costs

Counted, not timed: `cargo test -p keelbox-resp --lib hundred -- --nocapture`. Work is in lookups, as the mean of rounds 400 to 499. The test fails if that is over 1.5 times that of the first hundred,
which is how slowing down behind deletions would show. Memory is what the commit is charged, about twice its bytes.

| Command | Work at 1,000 members | At 100,000 | Memory at 1,000 | At 100,000 |
|---|---|---|---|---|
| `RPUSH` | 3.6 | 3.6 | 462 | 462 |
| `LPOP` | 4.1 | 4.1 | 444 | 444 |
| `SPOP` | 8.7 | 8.7 | 1,102 | 1,102 |
| `XADD` | 4.7 | 4.7 | 778 | 778 |
| `XREADGROUP` of one | 12.6 | 12.6 | 1,346 | 1,346 |
| `HSCAN` of the first field, which is then deleted | 11.5 | 11.5 | 0 | 0 |
| `ZADD` | 9.9 | 14.4 | 3,302 | 4,878 |
| `ZPOPMIN` | 8.3 | 12.9 | 2,324 | 5,246 |
| `ZRANK` | 6.7 | 8.3 | 0 | 0 |
| `DEL` of all five | 23.9 | 23.9 | 3,042 | 3,042 |

The price of ranks shows: a sorted set's change rewrites one node on each level, so its commit is seven to ten times a push's.
`scripts/bench collection-sizes` times ten million members beside a thousand.

## In the simulator

`checks/sim/tests/queues.rs` uses each kind as a queue through the usual faults. The search for a linear order, which checks records, is a poor fit for queues, since
each pop whose outcome is unknown may have taken anything. But each value is pushed once, so `checks/history/src/queues.rs` needs only to count: no value is popped twice
or before its push, and a pop may pass over no more acknowledged values than there are pops in doubt. Its own test feeds it eight kinds of lie.
