# B2150: tenants that cleaned at once passed the memory cap

## Found by

The model that tested [hauls](../fewer-reads.md). No release had it.

## How it showed

A host with `--memory 388MiB` and `--cache 4MiB` had 133 tenants, each with 4,500 keys of 896 bytes. All of them deleted some other, long values at the same moment, and so began to clean.

| | The process's peak, MiB |
|---|---|
| 0.8.0 | 165 |
| With hauls | 740, 705, 738 |
| With hauls, before the deletes | 69 to 87 |
| With the fix | 150 |

## Cause

Each haul could hold a thirty-second of the host's memory for unfolded commits, and nothing counted them together. Only three chores take a step at once, but any number may be between steps.
A haul also kept up to 2 MiB of leaves that it had read ahead and not used.

## Fix

A host's hauls share a sixteenth of that memory, and one may have half of it. A sweep that finds none left moves a step's worth at a time, as a hurried one does, and holds no entries between steps.
What hauls hold counts towards the host's backlog. Unused leaves are dropped when the gathering ends.

## Test

`tenants_that_clean_at_once_share_the_memory_for_hauls`, in `crates/region/tests/region/reads.rs`. Its 20 tenants' hauls hold 70 KB at most, and 659 KB without the shared limit.

## Cost

While the memory is taken, other tenants' sweeps read about as they did before hauls. The host above had cleaned after about 20 s, against 12 s without the fix, in the same processor time (21 and 19 s). That is one run each, on a busy machine.

## What failed

Nothing.
