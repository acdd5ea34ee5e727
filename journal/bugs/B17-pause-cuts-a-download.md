# B17: a short pause cut a download

## Found by

The model that tested S3.

## How it showed

A client sent `Connection: close` and paused for 8 s. It got 120 KB of 2 MiB, and urllib raised nothing.

## Cause

The host had written the rest to its socket and closed it. Linux gives a closed socket up once its probes of a full window have reached their
longest interval, which `TCP_RTO_MAX_MS` had cut from 120 s to 2. Every port had that option, to find vanished peers.

## Fix

The option is gone, and so is `TCP_USER_TIMEOUT`. One thread reads each socket's `TCP_INFO` every 2 s, and resets those whose peer has answered
nothing for 30 s though it was asked twice: `machine/src/peers.rs`. A closed socket is left to the kernel's defaults.

## Test

`tests/clients/bugs/test_paused_peers.py`: a pause of 50 s on both client ports, direct and relayed.

## Cost

One more thread, and one call for each socket every 2 s; not measured. After a cut, retransmissions back off as usual, where they came every 2 s.
A peer that vanishes long after it has stopped reading is found only by the port's own limit of 60 s, or on a program's port within about 4 minutes.

## What failed

Nothing that was built. Lifting the option at the close does not help a pause that began earlier, since the kernel keeps its count of probes.
Keeping closed sockets open until they drain would hold descriptors outside every limit on connections.
