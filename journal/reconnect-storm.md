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
