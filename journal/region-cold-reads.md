# The reads of a cold GET

## The problem

A `GET` in a tenant of 1.25 GB, with one tenant's share of the default cache, was reported to take 7 reads. The bar is 3, which is the floor of this tree: the lowest branch, the leaf and the value.

The 7 was not reproduced exactly. On 0.5.0, with 10 million scattered keys and `--cache 2MiB`, a `GET` made 3.4 read calls, and 5.3 with the page cache emptied. The difference is
tries at reading without waiting, which fail and are then made again on another thread. So a count of calls overstates the blocks by about two.

The blocks beyond three are mostly the sorted runs' lowest branches. A lookup reads one in each run, only to learn from a filter that its key is not there.

## The options

`measure large --keys 9500000 --overwrites 1300000`, which leaves two runs. Blocks read for each `GET`. The runs were on tmpfs, so one failed try has been taken off each count.

| Cache | 2 MB, a 133rd of the default | 1.3 MB | 670 KB | 80 KB |
|---|---|---|---|---|
| As it was | 2.96 | | 3.84 | 5.49 |
| Upper branches enter the cache as hot | 2.95 | | 3.84 | 5.60 |
| **Sieves** | 2.98 | 3.02 | 3.54 | 5.40 |

A sieve is such a branch's filters, with four bytes of each key and no pointers. It takes half the memory. A key that is in a run costs its branch once more, which is the 0.02.

So at a 133rd of the cache the old code met the bar when the runs were small, and missed it when they were large, as after a scattered load. In the test, whose run is nearly at its limit, it took 3.68 reads, and sieves take 3.0.

**Not built:** a second cache for branches, which would have to learn when a node dies; and larger leaves, which cost every write.

## Wrong guesses

**That leaves were pushing the upper branches out.** The cache resists that already.

**That a key below a branch shares the prefix of that branch's keys.** The last leaf's need not. The first sieve denied such keys. Its unit test now covers that.

## What is left

With less than about 0.14 B of cache for each key, the filters themselves do not fit, and no arrangement of this tree gets 3. Keys with lifetimes were not measured.
