# B730: an old note passed healed, unsynced bytes as durable

## Found by

The simulator, on seed 1074770, one of about 100,000.

## How it showed

A host's disk was emptied. It began to heal a tenant for a takeover, while one holder was paused, and was shut down 56 ms later. Then the folder's
[note](../../docs/internals/region-format.md#the-note), and nothing else, was put back to before the emptying. The host came back, counted as a whole mirror, and was handed the tenant.
For 90 s it served every byte and found no damage. But the checker looks at a disk as a power cut would leave it, and there one segment was empty.

## Cause

Healing left each segment's last piece unsynced until every other segment had come, which can take seconds. The stop came in between.
The next process would have written and synced those bytes again, since no note covered them. The old note did cover them, its MAC was good, and the file was long enough. So they were trusted.

The scrub exists to find such things, and reads past the page cache. The simulator's disk hid the hole from it in two steps. It treats unsynced bytes as a failed write-back once their file is closed,
so they stay readable and never become durable. And it answers a read past the cache from the cache.

## What was at risk

One further fault could lose no acknowledged write. A power cut on that host would have shortened its copy, and the others were whole. Losing another holder's disk would have left this copy still readable.
It took both, with no third whole copy, and the tenant would then have been refused, never served stale. Linux also writes dirty pages by itself, by default after about 30 s.

## Fix

Healing puts and syncs each piece in one disk job, as a mirror does with what it is sent. That costs up to one more sync of the folder for each healed segment.

A kill between a write and its sync is covered by [B810](B810-files-put-back-were-not-synced.md): a process syncs each segment before it counts on it. A failed sync can still leave such bytes for an old note to cover. No note on a disk that the host can rewind can rule that out. It is damage to one copy, and is left to the scrub.

## What else was tried

| Option | Result |
|---|---|
| The scrub's first step syncs the segments that the note lists | Built. The seed failed with the same fingerprint, since a sync finds nothing dirty after a failed write-back |
| A comparison writes again what the note covers | Not built. Every restart would rewrite the whole disk, which the note is there to avoid |
| The simulator's reads past the cache see the drive, as `O_DIRECT` does ([the patch](../direct-reads.patch)) | Built. The seed and the story then pass without the fix, which shows that the product mends what remains |

## Test

`bytes_that_were_healed_before_a_kill_are_durable_though_an_old_note_comes_back`, in `checks/sim/tests/stories/regressions.rs`. It fails without the fix, with the seed's error.

## Why the rest has no fix

After the failed sync and the old note's return, every call gives what it gave before the disk was emptied: the same note, sizes and bytes, and a sync that succeeds. Only a read past the page cache differs, and that is the scrub.
Cutting the file back when its sync fails would not do, since the host chooses when to kill the process. Nor would a number in the ledger. Only a hostile host puts one old file back, and that host can as well answer a sync that it has not done, which leaves the same disk under any design.

`bytes_whose_sync_failed_are_not_held_though_an_old_note_comes_back`, in `crates/store/tests/failures.rs`, shows it and is expected to fail.

## A limit

What a failed sync leaves is [stated in the runbook](../../docs/operators.md#the-scrub-is-behind). Giving the note a number that the ledger keeps would refute it, at the price of a ledger write for each note, to guard one copy against a host that may as well delete it.
`a_copy_whose_sync_failed_in_healing_is_healed_once_that_shows` asserts that the copy is made whole after the power cut that shows the damage.
It at first waited 10 s, which is before a mirror's scrub can begin. So it passed only on schedules that left nothing damaged, as 17 of 18 did. The one that did was healed after 12 s.
