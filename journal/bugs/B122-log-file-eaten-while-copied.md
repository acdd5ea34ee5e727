# B122: a log file was removed while the operator copied it in

## Found by

The model that tested the operator's tools.

## How it showed

The runbook ends a refusal by copying a newer disk's log files into the running owner's `log/`. At 1 MB/s the copy reported no error, and the tenant stayed
refused. With `mv` between drives, the acknowledged writes were gone.

## Cause

A refused tenant has the log replayed about once a second. The replay renamed the half-copied file, read what was there, and removed it.

## Fix

Nothing in a copy shows that it is whole, but one is only made for a tenant that lacks bytes. So a file counts as a copy if it turns up while a tenant does, or
without the zeros that end a whole file, or has a name that no process gives its own. It is renamed with a mark that outlasts a restart. A copy is replayed
again whenever its bytes change, and is kept until no tenant has lacked bytes for ten minutes.

## Test

`test_a_log_file_that_is_copied_in_slowly_ends_a_refusal`, `test_a_log_file_that_has_its_full_length_before_it_is_copied_ends_a_refusal`, and
`a_file_that_is_replayed_while_it_is_copied_in_gives_all_its_commits` in `crates/store/tests/failures.rs`.

## Cost

A copy is hashed every 2 s while it is kept, and stays on the disk for as long as any tenant of the host is refused for missing bytes. So does a clone's file that turns up meanwhile.

## What failed

The first fix watched only a file's length, for ten minutes. That missed a tool that sets the length first, and a copy that stood still for longer or across a restart.

Asking the kernel whether a file is open for writing takes a lease, which a host may not have on a file that root owns.

A copy that keeps its old name, and is begun while the host is stopped, looks like the host's own file. The runbook says to give it a new name.
