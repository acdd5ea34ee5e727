# B3048: a flood gave `UNKNOWN` on a healthy fleet

**Fixed in part.** The backlog had [been dealt with](../overload.md). Some `UNKNOWN` remains where a host cannot read each of its connections in 4 s.

## Found by

A model, testing the network's faults.

## How it showed

Three hosts had a quota of a core each, and 1,500 tenants each that offered 100,000 writes a second. About 6,000 requests got `UNKNOWN`, with no fence. With 133 tenants a host, it was 0 to 78.

## Cause

In the floods of many tenants, each `UNKNOWN` that was read stood for a refusal that had no effect. A flight's first reply must not be `TRYAGAIN` if a later write of the flight may run, so it was reworded. There were two ways to such a first refusal.

- A backlog that was refused as it was read had no reply owed. So a read that ended between two requests began a new flight, with input that was already old.
- The conversation spared a flight's first request, but the owner did not. With 1,500 tenants, a turn came after more than the 2 s at which it refuses.

## Fix

Under strain, the last byte of the replies waits for a look at the socket, so no flight begins inside a backlog. And an owner runs a pipeline's first plain command where it would have refused it. [The design's page](../overload.md#first-replies-in-a-flood-of-many-tenants) has the numbers.

## Test

- `a_backlog_that_is_being_refused_begins_no_flight_until_its_socket_has_been_empty`, in `crates/resp/src/conversation/tests/backlog.rs`.
- `of_a_late_flight_only_the_first_request_runs_and_only_if_it_is_no_script`, in `crates/resp/src/runner/pacing.rs`.
- `scripts/bench flooded-tenants` counts what is left.

## What is left

A first request is still refused, and can be reworded, if it is 4 s old, is a script or a transaction, or comes from redis-py or go-redis. Those send a write again when its reply is late, so running it late would be worse.
A relay also gives `UNKNOWN` when a flooded owner has said nothing for 4.4 s. One run had 78 of those.
