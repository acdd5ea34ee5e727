# B1282: a host whose clock ran slow hung, and looked alive

## Found by

The model that listed the known bugs of 0.7.0, as a lead.

## How it showed

With its monotonic clock at half speed, an owner stopped answering after 16 writes. Its heartbeats went on, so nobody took over. At a hundredth of the speed those were late too, and it was replaced.

## Cause

`sleep_exact` set the kernel's timer once. If that rang before the clock had got there, it waited for a second ring for ever, and so did the committer.

## Fix

It sets the timer again for what is left.

## Test

`pytest tests/clients -k B1282`.

## Cost

One system call after a stale ring.
