# Waiting clients, and messages

## The problem

Job queues block in `BRPOP` or `BZPOPMIN` for most of their lives, and notifications use pub/sub. Neither fits [a conversation](one-conversation.md)'s rules as they stood. A write had 4 s to run.
A write that a lost owner had been sent was `UNKNOWN`. And every answer belonged to a request.

The options below were weighed by reasoning. Only the chosen ones were built.

## Who pops

| Option | Verdict |
|---|---|
| The pusher's transaction pops for those who wait, as in Valkey | Exact, but it runs other connections' commands under its own deadline and memory. Every waiting client would be in doubt at each failover, and the owner cannot know that a relayed one has gone |
| The owner's runner tries again when it is woken | The same doubt. A relay that had given the owner up could not say until when the pop might still run |
| **The owner says "woken", and the conversation sends the command again** | Each attempt is an ordinary write with a fresh deadline, and between two there is nothing to doubt. It costs one exchange between two hosts |

"Blocked" and "woken" do not pass the gate, since no client hears them. So the pop is applied while the push's anchor is still on its way, and both take one round trip. Gating "blocked" would have cost a busy worker up to one more.
In the simulator, with the ledger 200 ms away, five kinds of waiting client had their replies 213 to 227 ms after the push was sent, and a subscriber after 208.

There are two exceptions. The nil of a time-out comes from a last attempt, so that a replaced owner cannot cause one. And the id that stands for `$` is gated, or a lost entry's id could hide a later entry.

## Who is woken

Hooks in the commands that push would have missed `RENAME`, `SORT ... STORE`, a destroyed group and whatever comes next. The region's flags for `WATCH` already see every write, and are taken in the transaction that finds the key empty, so no
wake-up is lost. They only had to become something that can be awaited.

With a flag for each client, one push would have all of them try in turn. So a line has one, and a client that finds nothing renews it for all. A newcomer pops only if there are more elements than clients ahead. Making it always queue
would have sent a long backlog through the line, at one exchange between hosts for each job. Groups of a stream do queue like that, since their new entries are not counted.

## Messages

A message rides in its transaction's reply, which can only be had from the gate. Delivering it from there was the first idea, but two connections leave the gate in any order, and a subscriber would see a counter go back. So each
transaction takes a number under the region's lock, and messages leave by those.

In Valkey a subscriber whose connection stays open has missed nothing. Here the connection outlasts a move, and a publisher can reach the new owner first. Celery would then wait for a result for ever.

| Option | Verdict |
|---|---|
| Close subscribers at a move | Stock clients subscribe again, and still miss the message |
| Hold publishers until the subscribers have come | The new owner does not know how many there are |
| **The new owner keeps its first messages for those who bring subscriptions** | It remembers who has been there before, so nobody gets one twice |

Numbering every message would also close the gap of a broken tunnel, but every owner would have to keep messages all the time.

## A trap

An idle owner never learns that it has been replaced, and a client that only listens keeps it idle. So while any client of a tenant listens, one task asks the ledger every 2 s.
