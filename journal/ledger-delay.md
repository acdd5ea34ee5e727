# Delaying the ledger from outside the enclave

## The problem

`--ledger-rtt` was two queues and a timer in each of an enclave's links to the ledger. So the trusted program had code that no real
fleet runs, and every figure counted that code's wake-ups as the enclave's. Witnesses made it worse, since each message now goes to three
replicas. It also flattered boots and redials, whose TLS handshakes were not delayed.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| `tc netem` on the loopback device | It needs root or a network namespace, and `keelbox dev` has neither |
| A delay inside the replica | It moves the code into another trusted program, and into the ledger's figures |
| A proxy that sleeps on tokio's timer, as the hostile host's does | That timer rounds up to a millisecond, twice in each round trip |
| **A relay with one queue and one `timerfd`** | The delay is the same for every byte, so the order of arrival is the order of delivery. One timer serves all connections |

A relay is one thread and one port, before one replica, for up to 32 hosts. `keelbox dev` runs them in its own process, so they outlive any
node, and keeps their ports in its folder. Enclaves are sent there by `--via`, by the replica's address. By name, a replica that had moved could
not be reached at all.

A relay has accepted a connection before it learns that the replica refuses it. So a refusal arrives as a close, one round trip later. The
ledger's client treats the two alike. Only links between hosts tell them apart, and those pass no relay.

## Figures

Both are from a busy machine and an unoptimised build.

- 300 one-byte echoes through `keelbox delay --rtt 30ms` took at least 30.24 ms, with a median of 30.42. The tenth that took over 33.5 ms
  ran beside more work than cores.
- `ledger-bench --hosts 300 --tenants 3000 --rate 10000 --rtt 30ms` published every anchor through 30 relays.

A new link now pays two more round trips, for TLS and the greeting, as it would on a real network. So boots under `--ledger-rtt` are not
comparable with earlier figures.
