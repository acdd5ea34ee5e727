# Reloads

## The problem

A rolling restart took the p99 to 356 ms, and the longest wait to 2 s. [The study of it](rolling-restarts.md) showed that the moves were the small part. The rest was the parting: a host that stops must close
its clients' connections, and keeps replies back to find a moment at which that repeats no write. No rule for that moment can be both quick and right, so an upgrade should close nothing.

## Options

| Option | Verdict |
|---|---|
| Hand sockets, TLS keys and conversations to the successor | Not built. Keys would leave an enclave, a replay of them would reuse nonces, and every field of a conversation would become a format |
| A gateway that ends TLS and seldom restarts | Not built. Every request would pay a hop, and the gateway needs upgrades too |
| The old process hands its tenants to their mirrors, as on SIGTERM, and only relays | Not built. The disk would never be shared, but each tenant moves twice, the heirs carry half as much again for 10 s, and a fleet with one copy has no heirs |
| The successor starts as any clone does, and races | Not built. A client at the owner itself has no session, so each write under way would get `UNKNOWN` |
| Drain every tenant, empty the log, and then start the successor | Not built. The pause would be the whole start, and grow with the tenants |
| **The successor asks for each tenant, and the old process drains that one first** | Built |

## Decisions

**The successor pulls.** New clients reach it as soon as it has the ports, and only it knows whose clients are waiting. The request sits in the boot, so the existing queue of starts gives the order. The old process answers with the drain
that a move uses, which takes itself back if no fence comes.

**They speak over the peer port.** Both have the socket, and only the old one accepts at first. So the successor dials its own port, and reaches its predecessor over mutual TLS, with the usual check of levels.
That needs no new channel, and runs in the simulator unchanged.

**No rule was relaxed.** The boot still reads the head's cargo and asks the holders, though the predecessor has just drained. Its word would save a round trip, but a hostile host chooses which disk each process has.

**One moment commits.** Until every tenant has gone, the old process stays a mirror and keeps its links. A failure before that costs a fence for each tenant that had gone. The simulator kills either process at random points.

**The successor is no child.** It is forked twice, because systemd does not see a main process die that is another's child. A container whose first process is the enclave would end with the old one, so that refuses to reload.

## What the shared disk needed

| Thing | What clones already did | What was added |
|---|---|---|
| The host's log | A start renames the other's files, whose writer then syncs in the folders until its next file | The old process syncs a tenant's folder after the drain. Otherwise each boot would find bytes missing, and replay the whole log again. The successor replays once more at the end |
| The heads file | Each loads the other's before it replaces it | The successor saves last |
| Mirrors' copies | Owners stay on the link that they have | They attach to the successor when the old process retires, and are compared as after a restart |
| The ballast, the scrub and the trial file | Both work on them | All such tasks end at the retirement |
| The counts for bills | Both go on from one file, and the higher counts | The old process's last counts are added. A download that it finishes after that is not billed |
| Locks | There are none | |

## What else led to the old process

- **Trunks.** A relay kept one trunk for each address, and so would have gone on asking the old process. Trunks are now also told apart by the run that the head names. A relay of 0.8.0 does not know that, so a retired process turns its tunnels down.
- **Other links, and `/metrics`.** They are closed at the retirement. Trunks stay, since they may carry downloads.
- **The ledger's list.** It kept the first run that it heard, and called the host cloned. A rule in the ledger that one address means one host would hide a machine's snapshot. So the retired process opens its links again without a name.

## Figures

These are one seed of the simulator, with three hosts of 8 tenants and 100 writes a second each, and the ledger 28 ms away. Its coarse timers give an undisturbed write a median of 40 ms, and up to about 60.
The clients never pause, and name no library. The restarts include the replicas', and come back to back. The reloads are 6 s apart.

| | p99, ms | Longest, ms | Closes |
|---|---|---|---|
| SIGTERM | 637 | 1,093 | Every connection |
| SIGTERM, with the shorter hold [that was taken back](#sigterm) | 124 | 304 | Every connection |
| **A reload** | 58 | 178 | None |

Only the second in which a reload began had a wait over 61 ms. Real processes have not been timed: `scripts/bench upgrade-reload upgrade-restart` does that.
`scripts/roll` from 0.8.0, which now reloads each upgraded host among the older ones, checked 61,904 answers and found none wrong.

## SIGTERM

A stopping host held all replies back for its first second, so that callers who share a connection come to rest together. By arithmetic, for three hosts at the peak over 75 s, that second delays about 1.1% of requests by over 65 ms,
and all later keeping back about 0.45%. So it alone breaks a p99 of 100 ms.

Callers who wait for their replies have all stopped sending within a round trip and their own pause. So [a patch](shorter-hold.patch) ended the hold for a client that still sent 100 ms after its first request of the stop.

**It was taken back** ([B2480](bugs/B2480-a-stop-rejected-the-requests-of-callers-who-pause.md)). Callers who share a connection and pause for 0.1 to 0.8 s were then never all at rest. They were closed at the limit of 15 s, and a library that does not resend rejected what crossed that close.
Until their pause is over, such callers send exactly what a stream sends, so no shorter hold can tell the two apart. The aim for SIGTERM with any library is therefore missed. A reload, `keelbox connect` and ioredis avoid the hold.

## What is left

- An upload that needs over a second more gets a 503, as any does in a move. Its body has been read and cannot be sent on. Shorter ones finish first, while the tenant's new ones wait with their bodies unread.
- `systemctl reload` returns at once. `Type=notify-reload` would wait for the outcome, and needs systemd 253. The unit has not been run under systemd: `keelbox dev` follows the same notice, and is tested.
- No test measures the two processes' memory against the cap. By hand, three reloads in a row under large reads left four processes with 189 MiB between them, of a cap of 512, where one had had 111.
- The successor's start breaks the old process's log file, so for up to 2 s that syncs each commit in its folder. With three copies no write waits for that.
