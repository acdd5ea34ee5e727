# B1201: files that could not be read passed for examined

## Found by

The model that tried to break the fix of B1007.

## How it showed

After B1007's trigger, the holder's reads failed for its first 4 s, or its folder was missing and then put back. It served the old version.

## Cause

Unreadable and absent bytes counted as no commits, and nothing looked again.

## Fix

A folder in which reads fail and no commit is found stays unexamined. A process's first boot of a tenant examines it once the version has opened, and does so afresh if an earlier try has failed.

A mirror whose folder is put back while it runs still examines that only at its next start.

## Test

`pytest tests/clients -k B1201`.

## Still open

With three copies, a holder that has missed the writes takes over. If the other two return with read errors for 2 s, the old version is served for good, and `reinstate` sees nothing.
`test_holders_that_return_with_read_errors_show_a_rewind_too` is expected to fail.
