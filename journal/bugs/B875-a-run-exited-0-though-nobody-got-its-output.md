# B875: a run exited 0 though nobody got its output

## Found by

The model that tested programs.

## How it showed

`cat report` wrote to a pipe whose reader had died. The run, or `keelbox exec`, exited 0.

## Cause

`EPIPE` counted as no failure, since closing the program's pipe would tell it. A program that writes no more is never told.

## Fix

Output that was cut gives 125, unless the program died of a signal. So `yes | head` still gives 141.

## Test

`pytest tests/clients -k B875`, which fails without the fix.

## Cost

A program that handles `EPIPE` and exits by itself now gives 125. It can still act on a write that the gate has taken, as on one that any pipe has.
