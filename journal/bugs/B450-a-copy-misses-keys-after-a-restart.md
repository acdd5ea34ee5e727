# B450: `records import` and `export` missed keys if the other server restarted

## How it showed

An import of 60,000 keys exited 0 with 47,979 of them, after its source had been restarted from a full snapshot. An export of 100,000 keys said "Copied 100000 keys" to a server that had restarted
with no snapshot, and that held 94,880.

## Cause

A copy rides out an outage by connecting again and repeating its last step. Valkey seeds its hash afresh at each start, so an old `SCAN` cursor is another place in its keys, and it cannot tell.
A target that restarts, or whose replica takes over, may have lost what it had acknowledged.

## Fix

Each connection to the other server reads its `run_id`, and the copy fails if that has changed. Where there is none, it fails at any lost connection. Keelbox itself needs no such check.

Starting the scan again would mend an import from a server that kept everything. But the command cannot know that it did, and the user should.

## Test

`test_a_copy_fails_if_the_other_server_restarts`, in both directions.
