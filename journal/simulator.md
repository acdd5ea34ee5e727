# The simulator

## The problem

`kill -9` keeps the page cache, real clocks do not jump, and a real failure does not come back on request. The faults
that matter most here need the production code on a disk, network and clock that a seed controls. A seed must also be
cheap, since rare bugs are found by count.

## How processes run

Three ways were weighed. Only the third was built.

| Option | Why not, or why |
|---|---|
| `turmoil` | It steps every host at every tick and has its own sockets. Our code already takes its network from `Machine`, and we wanted clock jumps for one process, and machines that go dark without closing their connections |
| One paused tokio runtime for the whole fleet | Idle time is free. But tasks started with `tokio::spawn` cannot be killed or paused by process, so a killed enclave would live on |
| A paused runtime for each process, moved a millisecond at a time | Killing is dropping the runtime, pausing is not running it, and a clock jump is `advance`. An idle process runs every 10 ms, which to the code is a busy machine |

TLS, Raft and signatures are the real ones. Handshakes use real randomness, but their sizes are fixed, so the schedule
does not depend on it. A seed costs about 0.3 CPU seconds.

A blocking job runs whole, after a random delay. So the simulator does not interleave two threads inside the region's
locks; the hostile host and the region's own tests do. A crash inside a job is covered: the disk stops at a chosen step.

## A seed did not replay

A seed gave the same run in two fresh processes, and a different one as the second run in one process. Tokio shards a
runtime's tasks by their ids, which count up across the whole process, and drops them shard by shard. So the order in
which a killed enclave closed its connections depended on earlier seeds, and each close drew a delay. Closes now wait for
the next tick and go in the order of the connections. The replay test runs each seed twice in one process for this reason.

## Knowing what must be served

Safety is checked the same way in every seed. Liveness needs to know what the faults allow:

- Disks lose synced bytes on one host for a whole storm. Some seeds then wait until every copy is whole, checked from
  outside with the tenant's key, and attack another host.
- With one copy, an attacked tenant may be refused until the harness lays the old bytes back. That is safe without knowing
  what was written since, because each position of a segment has one legal value.
- One seed in eight attacks every host, and expects only that nothing stale is served.

## Wrong guesses

- Five seconds of faults seemed enough to cover failover. Counting log lines showed 29 takeovers in 160 seeds: most
  outages ended too soon, and a young fleet waits longer on purpose. Seeds now age the fleet, have outages of about the
  failover time, and strike again just as the takeover begins.
- Two thousand clients on 24 records made the history checker give up, with hundreds of unknown writes to each record.
  That story now has 2,400 records.

## Catching the shortcuts of witnesses

The leader has an anchor within 20 ms, and collects the rest every second. So a fault at a random moment seldom meets an anchor that only
witnesses have. Half of the seeds with several replicas now also draw from five faults that first keep anchors from a replica, and then strike.
Those reach the shallow corners, but not the ones that need three or four faults in order. Each shortcut therefore has a story, which looks into
the replicas between two ticks and so can cut a link in the millisecond after a start has agreed, or after a close is committed.

| Planted shortcut | Random seeds that catch it, of 100 | Schedules of its story that do, of 100 |
|---|---:|---:|
| A close that one witness answers | 10 | 100 |
| A head read that asks no witness | 9 | 100 |
| A witness that answers before its sync | 2 | 100 |
| A start that takes over no anchors | 0 | 98 |
| Witnesses that do not name each other's starts | 0 | 96 |
| A start whose peers need not agree | 0 | 100 |
| A start with one round | not tried | 100 |
| Witnesses that tell the time | not tried | 99 |
| A closed witness that vouches for a resend | not tried | 90 |
| A start that forgets closes | not tried | 69 |

A test gives a shortcut 24 schedules, so a commit that shifts them all does not lose a catch.

- Three stories first caught nothing, though they did lose the write. It was to a record that the last checks overwrite before they read it back.
- No client ever resends to a witness. The shortcut still shows: a replica takes an anchor over at its start, and then hears it from the owner
  for the first time. The story needs a close that is committed and a bar that is not, so it hangs the leader's disk between the two.
- A fence that needs no close has no story. The leader proposes the collected anchors and the fence in one entry unless that entry is full,
  at 1,024 writes, and Raft would then have to drop the first entry and take the second. Only the model reaches it.

With no bug planted, 9,600 fresh seeds passed: 4,800 at `f2949f9`, and 2,400 each at `f172f16` and `6b530f8`. Before witnesses, 21,000 had.
