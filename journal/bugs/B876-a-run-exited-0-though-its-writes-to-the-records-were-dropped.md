# B876: a run exited 0 though its writes to the records were dropped

## Found by

The model that tested programs.

## How it showed

A program sent writes to `--records`, closed the connection and ended. In an outage, or with 20,000 commands and no fault, writes were missing and the status was 0.

## Cause

The port stopped at the first reply that it could not write, and never said how a conversation had ended.

## Fix

It drops the replies that nobody can read, and runs the rest. `Port::serve` says whether a write failed that the program may not have heard of, which gives 125. So does a reset amid a burst of 16 KiB or more: Linux drops what a socket has yet to send when it is closed with replies unread.

## Test

`pytest tests/clients -k B876`, which fails without the fix.

## Cost

In doubt the status is 125. That includes a program which read an earlier failure, and later closed that connection with another reply unread. A command that the owner answers with an error of its own, such as `WRONGTYPE`, counts as delivered.

## What failed

Running all that arrives is not enough: of the 20,000 commands, 15,042 arrived in one trial.
