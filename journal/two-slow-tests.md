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

They failed at a load of about 100 on 32 cores. No test was changed.

## What was tried

| Change | Result | Kept |
|---|---|---|
| Looking for blind writes from the newest ([B360](bugs/B360-counts-walked-every-write.md)) | The transaction that counts keys fell from 2.32 s to 0.25 s, measured together with the next row | Yes |
| `opt-level = 3` for the region in debug builds | `COPY` fell from 1.23 s to 1.09 s, and `KEYS` over a million from 0.98 s to 0.85 s | No: too little to save a test |
| [A stranger's wait for its tenant's lock in a task of its own](bugs/B88-flood-starves-old-strangers.md) | See below | Later, once a test had forced the case |

`test_a_stranger_who_knows_a_name_cannot_hold_that_tenants_lock` also failed twice under that load, with gaps of 6.6 s and 15.9 s between writes. It passed once on each release on five cores, and its `KEYS` costs the same on both.
The suspect is what [B88](bugs/B88-flood-starves-old-strangers.md) left: a wrong login that is handed the tenant's lock keeps it until its own next turn.
But 400 such logins in a flood gave no error, and longest gaps of 1.3 s and 0.5 s, against 0.7 s for logins of an unknown name. With the patch, on a quieter machine, all three were 0.3 s. So the cause is not proved.
