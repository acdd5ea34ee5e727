# B2400: the trial of a command spoke through a Unix socket

## Found by

Reading where an image's sockets are made, beside the rule that a rehearsal comes before the network.

## How it showed

Under `--rootfs` and `--connect PATH`, a static program sent one message and ended. On a busy machine, the server got it twice in 3 runs of 40. Through a port it got it once in all 40.
The extra message was from before the takeover, while another run could still change the volume. No release had this.

## Cause

A run first starts its command and kills it at once, to learn whether it can be executed. That trial reaches no port, since the loopback interface is still down.
But the Unix sockets listened from the moment that `/dev` was built. A trial that was quicker than its kill left a connection in the backlog, and the gate later took it for the program's.

## Fix

The sockets are only bound with `/dev`. They begin to listen where the ports do, after the trial's processes have all ended (`run/src/sandbox/network.rs`).

## Test

`pytest tests/clients -k B2400`. It makes `kill` do nothing, so that the trial always wins.
