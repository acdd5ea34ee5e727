# B1011: a slow read lets a pipeline outlast a single time-out

## Found by

The simulator, at seeds 19, 21, 40, 96 and 134 of the stock clients on 761d7537.

## How it showed

At seed 96, a client sent `GET` and `INCR` together. The `GET` succeeded at 3.94 s, and the `INCR` had no reply by 5 s. The client sent both again, and the increment ran twice. At the other seeds too, reads succeeded just before 4 s.

It takes a client that gives a whole pipeline one time-out and is not known as go-redis. The simulator's client is one, since it logs in with a plain `AUTH`. It was not shown on real nodes.

## Cause

A reply that succeeds gives the rest of its pipeline 4 s more. [B116](B116-go-redis-has-one-time-out.md) turned that off for go-redis alone.

## Fix

Only the libraries that are known to start afresh get more time from every reply. Any other client is taken to have one time-out, until its flight has proved slow by itself: replies must have kept
coming for 1.5 s, and the wait for one counts as 0.5 s at most (`resp/src/conversation/flight.rs`). So no single stall makes a flight long.

The conversation alone applies this, and gives its owner up after 4.4 s. No message has changed, and the rule holds with an owner of 0.7.0.

## Test

`replies_give_an_unknown_client_more_time_only_once_its_pipeline_has_proved_long` in `crates/resp/src/conversation/tests.rs`. The simulator's test is unchanged, and passes on seeds 0 to 299.

## Cost

An unknown client's long pipeline gets errors if it stalls for over 3 s of its first 4. Some are `UNKNOWN` or `FENCED`, as when an owner is lost.

A pipeline that has run for 1.5 s and then stalls can still outlast an unknown client's one time-out. The host cannot tell that client from `redis-cli --pipe`.
Both send the same bytes. One needs every reply by 5 s, and so errors for the rest, and the other needs the rest to run. `a_pipeline_that_flows_and_then_stalls_is_answered_within_one_time_out` is expected to fail.

## What failed

One time-out for every unknown client was set aside, since it would fail each bulk load after 4 s.

## An attempt to refute that

Another model found no sign that tells the two clients apart in time. Either may read while it writes, or write it all first, and the first difference is the close at 5 s.

But that does not show that no fix exists. One time-out for every unknown client would answer the pipeline in time, at the cost of failing those bulk loads. So the rest is a choice, and stays a bug. Knowing more libraries by name would narrow it.

## The rest is a limit

A stalled Valkey ran a resent `INCR` twice too, and only the simulator's client has shown the bug. The one fix fails every bulk load after 4 s, which is the worse harm. [The manual](../../docs/records.md#clients-that-retry) now says from when the four seconds count.

## Deciding later

The choice between the two clients need not be made at 1.5 s. A pipeline that has all been read now gets more time only from a reply that comes in its fourth second. So one that stalls in its first three is answered within one time-out, however it had flowed.
`a_pipeline_that_flows_and_then_stalls_is_answered_within_one_time_out_unless_it_passes_for_a_load` shows both sides. It costs a patient client errors if its short pipeline is stalled for all of that second.

Two cases are left. One is a pipeline that is still being read, which is how every bulk load looks. Refusing it would fail each load that meets a failover in its fourth second.

The other cannot be fixed. Take two clients that send the same pipeline, which needs 6 s of work and never stalls. One gives up at 5 s, and the other does not. A host has seen the same bytes from both until then, so it treats them alike.
If it has answered all by 5 s, it has refused a load that kept moving. If it has not, the first client sends its writes again. Only the client's name or a request's id can tell them apart, and [`keelbox connect`](../../docs/connect.md) has the same choice.
