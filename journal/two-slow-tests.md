# Two tests that time out on busy cores

`test_copies_of_large_hashes_stay_within_the_cap` and `test_a_transaction_cannot_count_keys_for_ever` had both timed out. The guess was that the shared code for collections had made `COPY` slower than in 0.5.0.
It had not.

The figures are the hosts' processor seconds, user and system, from `/proc`, with one figure for each run. Both are debug builds, on five cores of a busy machine.

| Work | 0.5.0 | 0.6.0 |
|---|---|---|
| Filling a hash of 480,000 fields | 1.66 | 1.61 |
| One `COPY` of it, with the default cache | 2.15, 2.08 | 2.02, 1.96 |
| The whole test of copies | 39.9, 58.7, 35.9 | 34.1, 44.8, 33.0 |
| The transaction that counts keys | 2.46, 2.41, 2.57 | 2.47, 2.32, 2.34 |

Each test has a request that takes over half of the 4 s that a request is given. With the test's 16 MiB of cache, the last copy took 3.3 s by itself on either build.
A copy that misses the limit gets `TRYAGAIN`, and its work is lost: on both builds the three copies took 13 tries. On slower cores none would ever finish.

Neither the product nor the tests were changed. Both are marked `flood`, so `scripts/test` gives each about four cores.
