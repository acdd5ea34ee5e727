# B1701: a lifetime began 113 ms late on a busy machine

## Found by

The independent recorder's story with no faults, at `ed891f6c`. The machine's 32 cores had a load of about 150.

## How it showed

A script gave a key 9 s. An early answer found it 113 ms after that time. A healthy fleet promises 100 ms, and any fleet 8 s.

## Cause

Not traced. A `PTTL` after 1.6 s already had about 120 ms too much, so the lifetime began late. A lack of processor time is the likely cause.

## Still open

No fix was tried, and no test shows it.

## Cost

None, since nothing was changed.
