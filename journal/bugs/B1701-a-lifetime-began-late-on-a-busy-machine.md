# B1701: a lifetime began 113 ms late on a busy machine

## Found by

The independent recorder's story with no faults, at `ed891f6c`. The machine's 32 cores had a load of about 150.

## How it showed

A script gave a key 9 s. An early answer found it 113 ms after that time. A healthy fleet promises 100 ms, and any fleet 8 s.

## Cause

By reading. A lifetime starts at the ledger's time that comes back with its write's anchor (`resp/src/keyspace/timeline.rs`). So it starts as late as the write is slow, and a `PTTL` after 1.6 s already had about 120 ms too much.
An ordinary reply comes after that start. An early one does not wait for it.

## Still open

No earlier start is safe. The only earlier time is one that the ledger gave before the request came, and a host can make that 8 s old, so a lock would end early. The host's own clock may not fill the gap.
So no fix was built, and no test shows it. The 100 ms hold for as long as a write reaches the ledger within them.

## Cost

None, since nothing was changed.
