# B35: a running host erased another fleet's log

## Found by

The model that tested disks.

## How it showed

Another fleet's labelled folder was moved to the path of a running host. The host went on, took that log for damaged and deleted it. With one
copy, 21 acknowledged writes were gone.

## Cause

`Drive::follow` took up any folder that replaced its own on the same filesystem, since that is how a disk is emptied. The label was checked
only at a start. A replay then renamed every log file that it found, and removed one whose keys did not open.

## Fix

A drive takes up a new folder only if it passes the check of a start, and the node exits if it does not. That holds for replicas too. The label is also
read four times a second, since files can be copied over a folder that stays. And a log file's name now has its fleet's mark, so a replay
never touches another fleet's, however it got there.

## Test

`tests/clients/test_disks_host_log.py`, with and without the label and the heads; `another_fleets_log_is_left_as_it_is` in `crates/store/tests/failures.rs`.

`test_a_busy_host_exits_when_another_fleets_files_are_moved_into_its_folder` covers `heads`.

## Cost

The host's log has version 2. Each node reads its label four times a second; not measured.

## What failed

The first version ran the whole check four times a second, which on an unlabelled disk verifies every saved head each time.

The first `is_own` took whatever came before `.log` for a mark, so a copy that an operator named `host-1.old.log` was skipped. The model that read the fix found that.
Only 16 hex digits count now.

That model also moved another fleet's files into the folder of a running host, which replaced `heads` in the quarter of a second before it exited.
A host now reads that file just before it would replace it, and leaves another fleet's alone. Its own heads stay in `heads.new`, which a start reads too.

That left a process's first rename, which now counts too if the file was this fleet's, or missing, at its start. A drive also reads the label before each rename, removal, and opening that may replace a file. That is a few more calls for each, and was not measured.

A host's tagged files, such as `usage`, were still replaced if they came ahead of their label. A host now renames one with another's tag to `NAME.aside` before it writes its own, and looks there if it finds another's in its place. That costs one more read for each save.
Leaving the stranger in place was tried first. Damage looks the same, so a damaged `certificate` was then never mended.

## A limit

A replica's file that arrives before its label can be replaced until the label follows. So can any file that arrives between a look and the call after it. Names that have the fleet's mark would close that, and need a new layout of both kinds of disk. That was not built.

Linux has no call that replaces a file only if it is one's own. `RENAME_EXCHANGE` could put a stranger's file back afterwards, but not every filesystem has it, a crash can come in between, and it does nothing for a file that is written in place. The host may destroy any file anyway.
[The manual](../../docs/internals/operations-details.md#a-node-says-that-its-disk-is-anothers) says to stop the node first. The tests assert what it states: the node exits, and spares what it can see to be another's.
