# B2442: a failover gives `UNKNOWN` to a relayed tenant that is over its limits

`UNKNOWN` is a true answer, so no promise about data was broken.

## Found by

Five clients sent pipelines of up to 2,000 `RPUSH`es through another host and through `keelbox connect`, during ten kills, pauses, moves and broken links. Each row is one run.

| Limit | Writes | `UNKNOWN` | Lost, repeated, out of order, or run though refused |
|---|---|---|---|
| None | 346,853 | 0 | 0 |
| 400 requests a second | 113,663 | 10,788 | 0 |
| 200 KiB a second | 130,018 | 10,155 | 0 |

## Cause

There were two.

- A runner booked a request's turn before it looked in the docket. A refusal therefore said nothing of what the lost owner had done, and the conversation had to word it as `UNKNOWN`.
- The lost owner's own refusals waited in order behind its writes, and were lost with it. If a later write of the session had run, the docket showed only that these must not run.

## Fix

A request in doubt that has no turn is looked for in the docket all the same. It gets its stored reply, or is refused if it is new there. That refusal is an answer of its own kind, so no other failure can pass for it.
A refusal is also stored with the session's next write, in two bytes for a whole run of requests.

Letting requests in doubt pass the limit was the other way. It would have put the tenant in debt for all its backlog, and shut it out for as long.

On real processes, six clients then sent pipelines of 600 `RPUSH`es under each of those two limits, through a kill and a hang. Of 95,400 writes, 29,997 ran and the rest got `TRYAGAIN`. None got `UNKNOWN`.

## Test

The sessions' model has refusals, a property that no refused write is anchored, and each of the two causes as a planted flaw.
`a_failover_under_a_limit_leaves_no_request_in_doubt` in `checks/sim/tests/stock.rs` kills owners under both kinds of limit, for clients of relays and of `keelbox connect`.
