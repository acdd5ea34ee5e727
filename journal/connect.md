# `keelbox connect`

## The problem

[Sessions](sessions.md) made a lost owner cost a *relayed* client only a pause. A client of the lost host itself still lost its connection, and its library then sent its writes again as new requests.
Behind a balancer that is a third of a cell's clients at each fault, and all of them in a rolling restart. And a host could hold a write back, and let it land over a later one ([B4](bugs/B4-woken-host-runs-an-abandoned-write.md)).
Both need the conversation to live with the program. [The manual](../docs/internals/conversation.md#spurs) has the design.

## How it reaches the owner

These were weighed by reasoning. Only the last was built.

| Option | Why not, or why |
|---|---|
| A TLS connection and a tunnel for each client | A failover costs a handshake and a confirmed login for each. Nothing orders two connections, so each doubt would need a fence of its own, and a round trip |
| Lanes, as in `keelbox run` | They have one order. But their deadlines count from when a frame arrives, so a held write could start after its `UNKNOWN`. That is safe there only because the run's next barrier comes behind it |
| A trunk to any host, which relays each tunnel | Two hops have two clocks and two orders, and a stopping relay would have to see each tunnel off |
| One trunk from end to end, on a connection that any host passes on unread | It has the owner's clock, beats, windows and batching already. A relay needs no new code |

So the near end is the port of `keelbox run` with another way to the owner, and the far end is a relay's tunnel that is not trusted. The conversation gained three things: deadlines for reads, 0.6 s of haste, and a hold.

A new command would have needed a new kind of batch, which a relay must not send to an owner of level 8. A spur begins with `KEELBOX.VOLUMES` in its place. Every release answers that with the fleet's level, so an old fleet gets a clear message for nothing.

A trunk had trusted its near end. As a tenant's it could have opened one tunnel twice, named a host's session, sent a deadline that overflowed, or asked for ever without reading. Each of those is now refused or charged.

## The owner's certificate

The first idea was to check the owner's address against the given authority, as any other. That leaks the secret. The address is a flag of a hostile host, and `--ca` may be a public authority, which will sign for a name that this host owns.
Checking the name that the user gave fails where each host's certificate has only its own. So the owner names the digest of its certificate, over a connection that is already trusted, and the way straight to it accepts that alone.
It also makes a handshake enough to tell whether one of the given addresses is the owner's, as it may be through NAT.

`keelbox connect` changes over in the background, so an address that leads nowhere costs no wait. A run cannot, since ending its connection breaks its lanes. It waits 50 ms for the address to take a connection, and then not again for a minute.

## The order of writes

A write in doubt was easy: the news that its tunnel is given up travels ahead of any later request. But the owner runs each tunnel in a task of its own, so a check in that task can pass just before the news, and apply just after the later write.
The check is therefore made under the tenant's lock. The model has that as a planted flaw, with five others. CI searches 87,000 states of it.

A close was harder, since `keelbox connect` reads its sockets in no particular order.

| Option | Why not, or why |
|---|---|
| Give a closed connection's writes up at once | A script that sends a write and exits would nearly always lose it. Valkey runs it |
| Let them run, and hold the others until they have | A client that half closes and reads nothing would stop all the rest |
| Hold the others for 250 ms, and then give them up | Built |

Knowing of the close in time takes one `epoll_wait` after each read, on a set that has only closes and the listener. Its ready list is in the order in which they happened.

**My wrong guess** was that on loopback a close has always arrived when the client's call returns. It waits behind any bytes for which the receiver has no room, so a 1 MB `SET` and a close look like an open connection.
I first read ahead whenever an owner was slow. That covers a client that times out, and not one that closes at once, or a `keelbox connect` that is paused. Now a full read has the kernel asked about the client's own socket, until that has drained. The read-ahead is gone.

That left a gap, which I took for a narrow race: a connection that is not being read gives no full read. It needed no fault, and is [B2420](bugs/B2420-unread-input-hides-a-close.md). Now the arrival of input is watched, and not its reading.

## Finding a lost owner with no ledger

A relay asks the ledger whether a silent owner has been replaced. `keelbox connect` asks by logging in again, through any host, beside the spur that it has. That host's search waits for the successor, and hurries the mirrors.

**I took a false alarm for harmless,** since it costs only a handshake and a login. But an owner that is merely slow alarms all its tenants at once. With 399 processes on an overloaded machine, they made about 900 connections a second,
a write's median wait was 295 ms where direct clients' was 99, and thousands of requests failed with no fault at all. Now a doubted owner is first asked whether it is there, which costs it no work. One that answers is checked only every 1 to 8 s,
and a second host is dialled only after twice the last handshake's time. The same load then made no connection and no error, with a p99 of 68 ms beside the direct clients' 64. The machine's load had fallen from 140 to 54 between the two, so that does not say how much the change gains by itself.
The question also tells a hung relay sooner than a missing beat did.

A failure must raise that doubt as a wait does. An owner that is cut off from the fleet, but not from its clients, soon fails each request at once and still beats. I found that by reading, after the tests had passed.

A run that goes straight loses its relay's watch over the owner, and would have waited 3 s for one that hangs. So it looks for a successor in the same way.

### Against starved hosts

200 processes each sent about two writes a second, while all three hosts were stopped for nine tenths of the time, for 12 s. This is one run of a development build, on an overloaded machine. The dials include the hosts' own.

| The hosts run for | Dials a second | Median wait, ms: through `connect`; direct | Errors through `connect` |
|---|---|---|---|
| All of the time | 0 | 36; 35 | 0 of 1,496 |
| 10 ms in 100 | 471 | 328; 288 | 31 of 2,442 |
| 40 ms in 400 | 140 | 774; 770 | 7 of 1,694 |
| 100 ms in 1,000 | 159 | 764; 852 | 2 of 1,708 |

No answer took 4 s. In the 3 s after each spell the dials were 14 a second or fewer, and the median was 36 ms again. So the crowd does not feed itself, but it is not gone.

## The pause

These are the longest waits of a pipeline, with the ledger 30 ms away and no error. The simulator's are of two seeds, with nine clients and a network that jitters.
Those of real processes are one run each of `tests/clients/test_connect_faults.py`, with a development build on an overloaded machine. So they show the order of things, and no more.

| What happens | Simulator, relayed, ms | Simulator, through `connect` | Real processes, through `connect` |
|---|---|---|---|
| The owner is killed | 302, 203 | 325, 328 (406) | 231 (253) |
| It hangs | 607, 537 | 838, 546 (869) | 624 (588) |
| It loses power | 641, 673 | 700, 520 (580) | |
| It gets SIGTERM | | 244, 261 (334) | 140 (149) |
| It hears only its clients | | 1,169, 728 (1,088) | |
| A relay on the way is killed; hangs; gets SIGTERM | | | 118; 807; 68 (116; 577; 73) |
| Every host hangs, and the answer is an error | | 3,825, 3,800 (3,825) | |

In brackets are the first seed and one more run, after the change to false alarms and other changes to the ledger's links. Why that seed's kill and stop grew is not known.

A killed owner costs 60 ms of grace, a question to the ledger about that owner, the close and the fence, a confirmed login, and the write's own round trip. That is about five round trips and the grace, or 210 ms.
A second confirmed login, for each tunnel, would have made it six. The spur's own stands for those, which is the model's last planted flaw when it is done without a condition.
One more could go: a generation's fence is itself a confirmation for every login that was waiting when the fence was sent. [That is now built](counting-a-pause.md#a-killed-owner).

`kill-connect` and `roll-connect` each ran once, with a development build on a machine whose load was about 50 for its 32 cores. The roll had no error and closed no connection. Its p99 was 73 ms, where that machine gave direct clients 64 with no fault, and its longest wait 377.
The kill's longest wait was 447 ms, and 14 requests got `FENCED`. That is the answer to [a long read with a write behind it](sessions.md#what-the-load-found), which half of this load invites. So the aim of no error is missed for such clients, and neither time has been checked against its aim.

That cause has since been shown alone. With 16 clients that each pipelined a `GET` of 100 bytes and an `INCR`, three kills gave 48 `FENCED`: one for each client at each kill. There was none with a value of 10 bytes,
with the write first, or with no pipeline. `keelbox connect` could avoid it in three ways that leave R42 as strong, and [the last is now built](previews.md), with a tag in place of the digest:

| Option | Its cost |
|---|---|
| Hold a write until the reads ahead of it have their replies | A second round trip for that write, with no fault |
| Store a spur's long replies in the docket | The 57% more bytes that sessions gave up, where the aim is 5% |
| Send such a reply to `keelbox connect` at once, to be kept from the client until a digest in the docket vouches for it | A reply would leave ahead of the gate, so it needs a rule and a model of its own. It fails if the owner is lost before the copy has arrived |
