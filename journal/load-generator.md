# How the load generator times and checks

## The problem

The figure that matters is a p99 a few milliseconds above a 30 ms floor. An error of one millisecond in the
generator is a third of the whole margin. And a fast wrong answer must not count, at up to 360,000 writes a second.

## Timing

| Option | Why it lost or won |
|---|---|
| A closed loop | A stall delays one request per connection and hides the rest. Not built |
| An open loop on tokio's timer | It rounds up to a millisecond tick, and the rounding would be counted in every wait. Not built |
| An open loop on a timerfd, one single-threaded runtime per generator thread | Chosen |

At 20,000 requests a second on one thread against Valkey, the generator's own lateness was 0.06 ms at p50 and
0.15 ms at p99 (a shared 32-core machine). With that machine's load average over 200 it was 11 ms at p99, which is
why the report prints it: without it, a starved generator reads as a slow server.

Bursts are per host and out of phase. Had all hosts burst together, a fleet at "360,000 a second" would really be
asked for a million.

## Checking

Recording a history and checking it afterwards, as the hostile host does, would keep 100 million operations for a
five-minute fleet run. So the generator checks as it goes. One thread owns all of a tenant's connections, a value
names its write, and a key with nothing under way costs eight bytes. The price is that it checks single keys only.

It was tried against Valkey before Keelbox could serve. Killed connections and a 1.5 s pause gave no false alarm,
and the pause was reported as an outage of 1,502 ms. A `FLUSHALL` in mid-run gave 301 wrong answers.

A wrong guess: that a write could be forgotten once a read had seen it and all older ones were dropped. Its own
reply may still be on the way, and if that says "not applied", the contradiction was missed. A unit test found it.

## Outages

A tenant at the tail of the Zipf curve writes less than twice a second, so the time to its next successful write
would overstate a 3 s failover by up to a second or more. Once a write has failed, the generator therefore probes that tenant
until one succeeds. Probes are checked but not timed.
