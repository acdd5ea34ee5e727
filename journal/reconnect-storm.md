# Clients that shut each other out

## The problem

4,500 patient TLS clients were all in at one host after 7 s. With a time-out of 1 s and a retry, 1,957 to 3,603 were in after 30 s, and 44 when the host was starved. Behind a balancer they are one source, and so one line.
The door skipped those that had hung up, and so always served the client that was about to.

## The options

| Option | |
|---|---|
| Close whatever has waited 200 ms | Not built. It refuses patient clients that would have got in, and some of them do not try again |
| Newest first, once the oldest has waited long | Not built. [It can bury a neighbour for good](door.md), and the host must guess its clients' patience |
| **The turn of a client that has gone passes to its source's newest** | Kept. It needs no timer, does nothing until a client has given up, and delays nobody more than if that client had stayed |

At first every such turn passed, which [let a crowd that kept hanging up shut a patient client out](bugs/B2120-a-crowd-that-hung-up-held-the-line-still.md). Now at most three do for each oldest client that is still there.

A seeded test in `lobby.rs` runs the storm against the real line, with modelled clients. `scripts/bench reconnect-storm` runs it against a real host.

In one run of that, all 4,500 were in within 3 s, with a time-out of 1 s as with one of 60 s. That was before the limit of three turns. The old door was not run on that machine, whose patient clients got in more than twice as quickly as above.

With that limit, one run of a debug build on a busy machine had the patient clients in after 4 s, and the hasty ones after 5.

## On a host that is short of time

[The storm came back](bugs/B3047-a-storm-of-logins-fed-itself.md) on a host with a quota of one core, which also had its own peak load. The seeded test had missed it, since there a client that had gone cost 30 µs and no turn.
Each row is one run, on a machine of 32 cores with a load of 55 to 160, where a login cost the host 1.5 to 2.7 ms.

| The door | With a time-out of 1 s | Patient |
|---|---|---|
| As above | 57 were in after 30 s; 87 after 19 s | 3,815 after 20 s |
| Those that have gone are dropped before any task, and logins go ahead of handshakes | 1,444 after 24 s | 2,032 after 13 s |
| Arrivals drop them, and a connection is chosen only at its slice | All after 22 s; 2,186 after 23 s, at a higher load | All after 15 s |
| **And a short stay counts as giving up** | 58 after 20 s | 586 after 8 s |
| And [a greeting is read before its socket moves](logins-by-source-and-foremost-replies.patch) | 227 after 26 s; 614 after 18 s | 656 after 22 s; 362 after 8 s |

The last two rows ran while a simulator's test took three times as long as usual there, so they do not compare with the others. **They show that the storm is not cured for a host that is starved so far.**
The first and the fourth door then ran side by side, beside a third of the peak. The first let 1,640 patient clients in within 12 s, and the fourth, built without link-time optimization, 955 within 11 s. So the new door may be slower there. Of hasty clients, the first stopped at 230, and the fourth had 326 and went on. In the last row, logins fell behind handshakes. The guess is that a slice which runs over makes a login old, and old ones get one turn in eight.

The second row still let 64 in ahead of their handshakes, and made none while it cleared the line's head. Now 32 **ushers** hold the lobby's places in the processor's queue, and each chooses one connection at its turn.
Letting fewer in ahead was not built: each batch needs a word between two threads, and would wait for a round of the tenants.

In the third row, 4,041 were in after 15 s, and the rest took 7 s more. The line was then just under 1 s long. Nobody gave up in it, so no turn passed on, and each client gave up just after its handshake.
So a connection that ends sooner than it had waited now passes a turn on too.

That row also had seconds with no login. A socket that moves to the crew's reactor seems empty until that has looked. When its thread was kept from running, the ushers could let the whole lobby in, which [a neighbour's waits showed](bugs/B662-logins-timed-out-beside-a-flood.md).

What is left is the system's own cost. Accepting and closing 4,000 connections a second took about a fifth of a core there. If the host has less than that, they grow old in the system's queue, where no order helps.
