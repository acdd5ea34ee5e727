# B661: a large relayed write can begin over a second after its client has closed

## Found by

[A probe](../half-close-probe.patch) for [B560](B560-a-begun-write-was-given-up.md), which holds forty relayed writes of 20 to 137 kB behind a paused ledger. Their clients shut their sending sides. The build `3ae72d3c` does it too.

## How it shows

A few writes of 125 kB or more are stored and get a true 200, though they should have been given up. If such a client had really left and written again, the older write could replace the newer one.

## Cause

Not proved. Such a body probably outgrows the socket's buffer of 128 KiB, so that its end arrives late and looks newly sent.
