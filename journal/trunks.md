# Relayed connections share a few links

From level 9, [frames of our own](trunk-frames.md) have replaced HTTP/2.

## The problem

Each relayed connection had a TCP and TLS connection of its own to the owner, and was charged 160 KiB for life. So 1,717 idle ones filled a
host, and its own tenants were refused. One host's death was enough for that, at 25 connections a tenant. Each login also took a port, and
500 a second used them up. A link that was silently dropped was never found out, since only a fence or the ledger's word cut a tunnel.

## The options

| Option | Verdict |
|---|---|
| Keep a link for each, and only charge less | It leaves the ports, a handshake between the hosts for each login, and a probe for each connection |
| A pool of links that are used again | It saves handshakes, but an idle client still holds one |
| Our own frames, with a window that grows only when the tenant's share has room | Not built. It would need no shedding, but is a protocol of our own to keep |
| `yamux` | Not built. It would be a new library in the enclave, and it tunes windows by the real clock, which the simulator cannot replay |
| **`h2`** | Already linked, through `hyper`. It reads the clock only for reset streams, which can be turned off |

## What it took

- **A stream's window is granted before anybody pays for it.** 4,096 connections that read nothing could hold 1 GiB, which used to lie in
  the kernel. So a task for each tunnel takes frames as they arrive, copies them and charges the tenant. Past the share and 7/8 of the pool,
  the tunnel is closed. The copy also stops a frame of a few bytes from keeping a whole read buffer.
- **A clean end means something.** It tells the relay that every request that ran was answered. So only `shutdown` ends a stream cleanly. An
  owner that drops a tunnel sends trailers, which come after its last replies. A reset could overtake those.
- **The library's guards against floods end the whole link,** and so every tenant's tunnels. They are off, as the peer is an enclave.
- **Links cost memory too.** With a balancer before 300 hosts, four links to each for two protocols would be 450 MiB. So a pair starts with one,
  adds another only at 8 tunnels each, closes idle ones, and charges them to the pool.

## What it gains

Two hosts, an unoptimised build, 1,000 relayed connections that had each written and read 8 KB:

| | Before | With trunks |
|---|---|---|
| Links between the hosts | 1,000 | 4 |
| The relay's resident memory for each | 74 KiB | 21 KiB |
| The owner's | 36 KiB | 16 KiB |
| What the relay charges for each | 192 KiB | 40 KiB |

Timings came from a busy machine, one run each, and are only hints. 200,000 small `GET`s on 50 connections took 20.5 s of processor on the two
hosts, against 22.5 s. Values of 1 MB on one connection took 8.8 s against 5.2 s: each byte is now copied twice more, and goes in frames of 16 KiB.

## A neighbour's connections

One tenant with 2,000 idle and 60 unread connections let in only 191 of a neighbour's 300. Past 6 MiB, which is 192 connections, a tenant had the
same ceiling as one that held 250 MiB. Connections now have a higher one while their tenant holds 32 MiB or less in all. It is below that of
small tenants, so those lose nothing.

## Two ways past the memory cap

| Way | Cause | Change | Peak |
|---|---|---|---|
| A mirror's disk is frozen under 24 busy tenants | After 15 s its owners attached afresh, forgot what it still held, and each sent 64 MiB more | 4 MiB a link until the mirror has been compared | 410 MiB, then 276, with a cap of 416 |
| A `COPY` of a million fields | An entry in the transaction's table takes more memory than the 56 bytes that were counted for it | It is charged | One such copy adds about 220 MiB. The report's 1,037 MiB was not reproduced, as copies that queue now time out |
