# Answers for clients that retry

This is the design of 0.4.0. [B1](bugs/B1-move-closes-a-large-pipeline.md), [B2](bugs/B2-sigterm-closes-amid-a-pipeline.md) and
[B6](bugs/B6-writes-behind-a-first-tryagain.md) say what has replaced parts of it.

## The problem

Every reply was true, and stock clients still went wrong, because they act on replies that their programs never see. With the ledger paused for 7 s,
one run of `test_retries.py` on the earlier build gave both kinds of harm: an `INCR` that was told `OK` and had applied twice, and one that was told
`TRYAGAIN` and had applied.

| Client | Sends a whole pipeline again when |
|---|---|
| redis-py 8.2 | it hears nothing for 5 s, or the connection ends |
| go-redis 9 | the replies take 5 s in all, the connection ends, or the first reply is `TRYAGAIN` |
| ioredis 6 | the connection ends |

go-redis itself was not run, as Debian 12 has only its version 5. Its rules were read from its source, and are played by a small Python client and by the
simulator's.

## One mechanism: the flight

What a client repeats is a **flight**, all that it sent between two moments at which it had every reply. So the rules are about flights, and live in
`crates/resp/src/flight.rs`. The options below were set aside by argument. Only the last of each table was built.

| To answer before the time-out | Verdict |
|---|---|
| Shorten the generation's stall limit from 5 s | Waits add up: 3 s for a boot, 2 for a mirror, a minute for a flush, and then the stall. It would also end generations sooner |
| Send RESP3 pushes to keep the client waiting | go-redis has one deadline for all the replies |
| Notice that the client has hung up, and drop its writes | The write may have run already |
| **One deadline of 4 s at the connection, over every wait** | It needs no change below the front end. A lone read has none |

The deadline runs from the last sign of life, and not from arrival, or a long healthy pipeline could never finish. 2.5 s would also have covered older
go-redis, which waits 3 s. It is shorter than the wait for a boot, so failovers that now cost only time would have given errors.

A transaction cannot be stopped once it runs on another thread. So its body and the deadline race for one lock: if the body reports first the answer is
`UNKNOWN`, and otherwise the body undoes itself.

| To make a first `TRYAGAIN` safe | Verdict |
|---|---|
| Spell it so that go-redis does not match it | Other clients split at the space, and the first word is a promise |
| Close the connection after it | Turns every later definite answer into a doubt |
| Only for clients that name their library | A client may turn that off |
| **Run no more of the flight's writes, and say `UNKNOWN` if one has run** | Costs such a reply 50 ms |

The 50 ms are there because nothing marks a flight's end, and a pipeline can be cut between two packets exactly where a request ends. Holding back only the
newest reply looked neater. But a client with several requests in flight would then circle at full speed, never pause, and be refused for ever.

The first version held a cut flight's replies until each had met its own deadline. Clients that wait for their replies never showed the fault, which
was found by reading. A client that streams keeps adding requests to the flight, so its first reply waited for the newest one's deadline. They now all take the
oldest one's deadline, and the simulator has clients that stream.

With the deadline taken out, all 8 of the simulator's usual seeds apply a write twice. With the rule on a first `TRYAGAIN` taken out, 6 do.

## Moves and stops

| Option | Verdict |
|---|---|
| `FENCED` for half a second, as before | No stock client connects again on it |
| Close in place of `FENCED` | A pipeline that was partly applied would be sent again whole |
| The old owner hands unrun requests back to the relay | Exact, but a relay that has lost track of its client would pass the echo on |
| **The old owner becomes a relay, and a stopping host closes between flights** | It reuses the relay. Open transactions are said again, and a `WATCH` counts as broken |

A client that came through another relay is always sent back to it. Two earlier versions were wrong:

- A relay kept only 16 KiB, and 2 seeds of 112 gave `FENCED` for a 20 kB `SET` that crossed the owner's last word. Relays now keep up to 2 MiB, charged to the tenant.
- The old owner relayed for the relay when a transaction was open. **That broke linearizability**, which the hostile host found in 2 runs of 6, and these tests did not. The
  first relay had answered `UNKNOWN` and gone on at the next owner, trusting that the old one could apply nothing more. The old one then forwarded the late `EXEC`. Now only the
  host that holds the client's connection sends anything on, and it keeps the open transaction itself. An owner also ends its sessions before it takes a tenant back.

A stopping host first gave its relays a fixed 200 ms to fall idle, and ended 400 ms later. On a machine short of processor, one 100 kB `SET` was enough to be
taken for a long pipeline and refused. The host now waits for its relays, and they wait up to 2 s for a client that is in the middle of something.

## The deposit

A list of the last 100 ids is wrong for the 101st, and no length is right. `WATCH` does not help, as ioredis may send a transaction again without it. The
recipe now uses only single commands that are safe to repeat: the account holds its last id, and whoever replaces that id first gives it a key.

## What is left

- A time-out under 5 s, or a go-redis pipeline that meets two separate stalls, can still repeat a write.
- A pipeline of over 16 KiB that is still arriving 2 s into a host's stop gets `FENCED` for the rest, which is safer than a close.
- boto3 retries a 503 whatever it says, and the interface fixes that status. The S3 page says what its last error proves.

## A reply too many

The hostile host found this in 3 runs of 18 on `8cd172e`. A new connection's first write got `FENCED` within 0.1 ms and then took effect, and every later reply came one request late.
So the client read another key's value.

An answer that quick was already in the client's buffer, behind the login's. A relay passed on all that it had read with the login's reply, and an owner that loses its tenant just then sends
its last word in the same packet. `6d28c10` keeps those bytes for the relay, and has a unit test.

**The cause is by reading.** 22 rounds with only moves or only pauses did not show the fault on the build before the fix. It has not recurred in 12 rounds of all faults since, two of them on failing seeds.
