# B130: An input that broke looked whole

## Found by

The model that tested clients.

## How it showed

Standard input was a TCP connection, which the peer reset. `cat > new; mv new saved` kept half an upload, and the run exited 0.

## Cause

Any failure to read closed the program's pipe.

## Fix

A pipe cannot carry a failure, so it is left open, and the run ends with 125. A folder is such a failure too. If the run has the write-only input that `nohup` leaves, the program gets one too, so its reads fail as they would anywhere. A socket that was never connected is empty: nothing of it is cut off. A terminal that has hung up just ends, as it does for any program.

## Test

`tests/clients/test_run_starts_and_stops.py`: the tests marked B130, and the one in `test_run_input_on_a_mount.py`.

## Cost

Input is read ahead, so a program is killed for such a failure even if it would never have read that far.

## What failed

At first a program was killed even if it had closed its input, or that was a socket with no connection. The model that read the fix found that.

Excusing `ENOTCONN`, for a socket that was never connected, also excused a file whose FUSE daemon had died. The model that read that change showed it with s3fs. Only a socket is excused now.
