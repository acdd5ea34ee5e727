# B1701: a lifetime began 113 ms late on a busy machine

## Found by

The independent recorder's story with no faults, at `ed891f6c`. The machine's 32 cores had a load of about 150.

## How it showed

A script gave a key 9 s. An early answer found it 113 ms after that time. A healthy fleet promises 100 ms, and any fleet 8 s.

## Cause

By reading. A lifetime starts at the ledger's time that comes back with its write's anchor (`resp/src/keyspace/timeline.rs`). So it starts as late as the write is slow, and a `PTTL` after 1.6 s already had about 120 ms too much.
An ordinary reply comes after that start. An early one does not wait for it.

## Still open

No fix is possible without a clock that the host cannot stop. Take two runs with the same messages, in the same order.

| Run | The client sends | The host | The lifetime must start |
|---|---|---|---|
| Late | At 0 | Holds the request for 300 ms before the enclave reads it | By 100 ms |
| Prompt | At 300 ms | Passes it on at once | No earlier than 300 ms, or a lock ends early |

The enclave reads the same bytes, and the same times from the ledger, so it gives both one start. Only the kernel's time of arrival differs, and the host can forge that.
The second promise is the one that locks rest on, so the first gives way. A host that is short of processor time is the late run. So the 100 ms hold for as long as a write reaches the ledger within them.

Asking the ledger for the time beside a slow write would help where the disk or a mirror is what is slow. It was not built, since it does nothing for this case, and sends more to a fleet that is already behind.

## Test

`pytest tests/clients -k B1701`, which is expected to fail. It forces the late run, and still demands a start that is not early, and at most 8 s late.

## Cost

None, since nothing was changed.
