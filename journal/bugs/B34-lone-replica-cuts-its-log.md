# B34: A lone replica took damage for a torn tail

## Found by

The model that tested the ledger.

## How it showed

One sector early in the log of a group of one was zeroed. The replica cut off the 552 intact frames behind it, and said nothing.

## Cause

It looked for an intact frame only where the bad frame's length pointed, and a zeroed length points at nothing. Damage with nothing intact behind it,
an emptied file and a missing last file all passed too. So did a damaged snapshot, if the log had no entry past it.

## Fix

After each sync a lone replica notes the log's end in the file `extent`, and syncs that too before the frame counts. A log that ends before the note is damaged.
For older disks, and in case the note is damaged too, an intact frame is looked for at every later byte. A damaged snapshot is refused.

## Test

`crates/ledger/src/store/tests/alone.rs`: 400 seeded kinds of damage open whole or change nothing, and no power cut is taken for damage.
`tests/clients/test_ledger_disks.py` has five on a real fleet.

`damage_to_the_last_frame_is_noticed_after_a_power_cut` shows the need for the second sync.

## Cost

A second sync after each sync of the log, in a group of one only. A copy of such a replica's folder that was made while it ran may be refused.
Speed was not measured.

## What failed

The search alone passes the script, but not a zeroed last sector. A note that was never synced left that case open in the seconds before a power cut.
