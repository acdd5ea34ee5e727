# B26: A run exited 0 though its output was dropped

## Found by

The model that tested programs and volumes.

## How it showed

A takeover after the program's end cut 6 MB of output by half. A peer that read 8 KB/s was reset 10 s after the program's end. Both runs exited 0.

## Cause

Every connection's result was thrown away. The 10 s counted from the start of a write, and not from the peer's last byte. Bytes in the kernel's queue
counted as gone. An error of the mount's own thread was thrown away too, and so was a failure to accept after the program's end.

## Fix

A connection lasts until its peer has acknowledged every byte, and the patience follows the kernel's count of those. A lost volume gives 75, and
output that we give up gives 125: `crates/run/src/gate/relay.rs`. That includes bytes for a `--connect` address that cannot be reached, if the program
has closed the connection and so cannot be told.

## Test

`tests/clients/test_run_endings.py`. Each case asks for its own status and message, and a slow peer must get every byte. The mount's error and the failure to accept have no test.

## Cost

A run ends only when its peers have acknowledged everything. A server that is stopped beside a client that reads nothing now exits 125. Speed was not measured.

## What failed

The model that read the first version found these faults, which are mended and tested.

- Linux gave up a closed socket's unsent bytes after 330 s of an outage, which passed for the program's own reset. The sandbox's `tcp_orphan_retries` now keeps them.
- A caller that had only closed for writing was told of a refusal, and yet the run gave 125.
- The table of connections could not be opened under `hidepid`, or with no descriptor left. It is now opened at the start, in the sandbox's own `/proc`.
