# B3023: A refused write whose reply was unread gave status 0

## Found by

A model, testing programs and volumes.

## How it showed

A write to `--records` was too large, had the wrong type, or waited behind a blocked pop. Its sender closed without reading, and the run exited 0.

## Cause

Only an outage's errors and `OOM` were counted. A command's own error reaches the port as encoded bytes.

## Fix

The port follows its stream of replies, and counts every error near a write, also inside a transaction's reply. It also counts requests that are refused unparsed or unknown, and writes that are dropped behind a blocking command.

## Test

`pytest tests/clients -k B3023`.

## Cost

The port of a run looks at each reply's framing. After such an error it reads the table of connections, to see that the error was read. Neither was timed. An unread error of a read counts too, if a write is near.
