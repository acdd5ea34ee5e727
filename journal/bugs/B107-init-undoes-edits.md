# B107: `init` undid a removed line, and a failed run changed every node

## Found by

The models that tested the operator's tools and tried Keelbox as a new user.

## How it showed

A line that was removed from a unit came back. After a run that failed on a bad platform key, the next rewrote every bundle.

## Cause

Only added lines were looked for. A run marked the folder as half done before it had read the keys.

## Fix

A unit with today's heading must have every setting. The keys are read before anything is written.

## Test

`test_init_keeps_a_unit_whose_line_was_removed`, and `test_a_failed_init_changes_no_node`.

## Cost

None.

## What failed

A run that fails on a write still makes the next one rewrite every node, which is safe.
