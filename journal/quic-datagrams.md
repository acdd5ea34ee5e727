# QUIC datagrams to the witnesses

**Built, and not taken.** In the simulator, datagrams with parity hide random loss completely, and [several TLS links](path-to-the-witnesses.md) do not. But they did worse on a narrow path and for a busy host,
cost the witness loop more, and add ten crates to the enclave. They were never timed on a quiet real network, so this is not the last word.
[The patch](quic-datagrams.patch) applies to `af728306`, and has the switches and the experiments.

## The problem

On TCP a lost packet holds up all that is behind it for a round trip, and halves the window. A lost packet should cost a tick. The aims for a write's p99 were 37 ms at 0.1% loss, 42 at 1% and 50 at 3%.

## What was built

| Part | Design, and why |
|---|---|
| Beside a link | A QUIC connection belongs to one open TLS link, and ends with it. So the greeting, levels, warrants, landmarks and revocations are not written twice. The link carries whatever the connection does not take, so nothing need be set where UDP is blocked |
| Who is there | The handshake has the link's certificates, and no resumption or early data. Each end then sends a hash of the link's exported secret and the connection's, since a clone or a twin has the same certificate |
| Strangers | The first packet's connection id comes from the link's secret. The port drops any other after one look-up, and says nothing |
| One port, several loops | Each peer gets a UDP socket that is bound to the replica's port and connected. The kernel sorts the packets, and the socket moves to its witness loop, with no thread between |
| Pieces | A message of up to 64 KiB is cut into pieces of up to 1,120 bytes. For 10 s after a loss, every four get one of XOR parity, and a single piece goes twice. Longer messages take the stream |
| The window | It ignores random loss, and grows to four times what a round trip delivers, with no pacing. It falls to 70% of that if a whole round trip's packets meet a queue of a quarter of a round trip, or an eighth are lost. What does not fit takes the stream |

The patch also gives UDP to the simulator and to `--ledger-rtt`. The rig of `scripts/bench loss-1` takes IP packets, and needed no change.

## In the simulator

One host at the peak with 60 tenants, over 30 ms. Each cell has a write's p99 in ms for seeds 1, 2 and 3, over 8 s, or 4 s from the fifth row on. The TLS links are those of `af728306`, on the simulator's model of Reno.

| Path | TLS links | QUIC, parity and repeats | QUIC, parity alone | Aim |
|---|---|---|---|---|
| No loss | 37, 37, 37 | 37, 37, 37 | 37, 37, 37 | 35 |
| 0.1% | 41, 41, 39 | 37, 37, 37 | 37, 37, 37 | 37 |
| 1% | 44, 44, 44 | 37, 37, 37 | 37, 37, 37 | 42 |
| 3% | 45, 47, 45 | 37, 37, 37 | 37, 37, 37 | 50 |
| 0.1%, one replica down | 44, 44, 41 | 37, 37, 38 | 37, 37, 37 | 40 |
| 0.1%, 10,000 writes a second | 49, 51, 50 | 71, 73, 38 | 64, 62, 37 | 45 |
| 5 Mbit/s, after the first second | 52, 52, 54 | 73, 74, 72 | 70, 77, 89 | 60 |
| The 2 s that begin 2 s after 3% has ended | 46, 46, 66 | 37, 37, 37 | 37, 37, 37 | As with no loss |

| Bytes to one replica in a millisecond | TLS links | QUIC, parity and repeats | QUIC, parity alone |
|---|---|---|---|
| No loss | 1,220 to 1,260 | 1,690 to 1,740 | 1,690 to 1,730 |
| 0.1% | 2,810 to 3,160 | 2,580 to 2,940 | 1,890 to 2,010 |
| 3% | 470 to 480 | 4,540 to 4,670 | 2,310 to 2,370 |

From 1% on, the TLS links send little cargo, and so pay for the holders. QUIC goes on riding. So parity makes the gain, and repeats then add only bytes. QUIC's bytes on a clean path are probably parity too: a handshake's second packet
can come before its socket exists, and that counts as a loss. By arithmetic, a replica that hears 36 such hosts on a clean path gets 360 Mbit/s by TLS and 490 by QUIC, and at 3% it gets 140 or 670.

An earlier round opened the links while idle, and its clean p99 was 38 to 42. At 1% and 3%, QUIC with repeats and **no parity** gave 45 and 46 on all three seeds, with little cargo. With parity it gave 38 to 42, and the TLS links 44 to 54.
So datagrams alone gain next to nothing. The likely cause is that one lost rider makes a witness decline its tenant's next ones.

With UDP blocked in mid-flight, each way in turn, no request failed and no tenant was fenced. The longest waits were 93 and 111 ms, the p99 was 42 a second later, and datagrams came back within 4 s of the path's return.
With links that were opened under load, the longest was 141 ms, and the p99 of the next 4 s was 55.

In a unit test's model of one narrow queue, the window alone delivers 90% of the path. Beside a Reno flow it keeps 1.5%, and leaves its load to the stream. At 3% loss it holds back no packet of a threefold burst. No real TCP flow was set against it.

## On real sockets

`scripts/bench CASE --seconds 10`, debug builds, one run, the two side by side. **The machine was starved**, with a load of about 100 on 32 cores. Almost nothing rode, and the waits say only that both work: no request failed.
Each cell has the TLS links and then QUIC. Cores are thousandths, for a replica that hears three hosts, and for one host.

| Case | p99, ms | Witness loop's cores | Host's cores |
|---|---|---|---|
| `loss-0` | 262, 230 | 75, 107 | 520, 544 |
| `loss-0.1` | 221, 237 | 67, 96 | 464, 478 |
| `loss-1` | 399, 411 | 48, 60 | 373, 369 |
| `loss-3` | 370, 929 | 52, 80 | 390, 450 |
| `loss-bursts` | 121, 112 | 96, 138 | 576, 588 |

So QUIC took 26% to 52% more of the witness loop, which limits how many hosts a group can have. No replica was timed with 36 hosts.

## What the enclave would trust

About 1,200 lines of ours, and ten more crates: `quinn-proto`, `quinn-udp`, `lru-slab`, `rustc-hash`, `tinyvec`, `chacha20`, `rand_pcg`, and second versions of `rand`, `rand_core` and `getrandom`. They have 36,000 lines without comments,
19,000 of them in `quinn-proto`, which parses the host's bytes. The TLS links stay as well, for paths with no UDP.

## What failed, and wrong guesses

- **"What does not fit can take the stream, so it is never worse than TCP."** Once the window has yielded, messages go two ways and overtake each other, and the overflow has one TLS link and no spares. That is the likely cause of the narrow and
  busy rows, and of the 929 ms. It was not confirmed. A yield should probably hand everything to the TLS links for a while.
- **A queue judged by raw acknowledgement times.** Those include the peer's delay. On links that were opened while idle, the simulator also gave round trips of 24 ms on a path of 30, probably since an idle process's clock lags. The window then took a clean path for a full one
  until that was forgotten. The figures above are from links that were opened under load, for both designs.
- **Five of the eleven stories in `narrow_paths.rs` fail with the patch:** two on bytes or backlog, two on narrow paths, and its own, on that p99 of 55. The other simulator tests, a mixed fleet and the hostile host were not run.

Not built: a metric of which carries, anchors laid out apart from cargo, and a test that a clone cannot take over a connection.

## If it is taken up again

Keep parity and drop the repeats, make a yield total, and time it on a quiet machine. The 7 ms at 1% is what there is to win. Of QUIC it uses only the handshake, the packets' protection and the acknowledgements,
so try parity across the TLS links first: that would need no new crate and no UDP port.
