# B17: a short pause cut a download

## Found by

The model that tested S3.

## How it showed

A client sent `Connection: close` and paused for 8 s. It got 120 KB of 2 MiB, and urllib raised nothing.

## Cause

The host had written the rest to its socket and closed it. Linux gives a closed socket up once its probes of a full window have reached their
longest interval, which `TCP_RTO_MAX_MS` had cut from 120 s to 2. Every port had that option, to find vanished peers.

## Fix

The option is set only while an open socket resends in vain, and `TCP_USER_TIMEOUT` is gone. One thread reads each socket's `TCP_INFO` every 2 s, and resets those whose peer has answered
nothing for 30 s though it was asked late in that time: `machine/src/peers.rs`. A closed socket is left to the kernel's defaults.

## Test

`tests/clients/test_connections_paused.py`: a pause of 50 s on both client ports, direct and relayed.

## Cost

One more thread, and one call for each socket every 2 s; not measured. A closed socket whose peer never reads keeps its unsent bytes in the kernel for minutes, as
any server's does. Before Linux 6.15, a peer that vanishes with a reply on its way can last up to 55 s.
A peer that vanishes long after it has stopped reading is found only by the port's own limit of 60 s, or on a program's port within about 4 minutes.

## What failed

The first fix never set the option. The model that reviewed it showed that resends then grew so rare that a cut of 20 s reset a live peer.
Only lifting the option at the close does not help a pause that began earlier, since the kernel keeps its count of probes.
Keeping closed sockets open until they drain would hold descriptors outside every limit on connections.
