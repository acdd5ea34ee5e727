# A flood ends when its cause does

## The problem

Three hosts on four cores were offered 200,000 writes a second each, for 10 s. Requests waited 32 s, the fleet took 24 s to recover, and clients were told `UNKNOWN` though no fence was made.
The hosts' own stages summed to 176 ms. So the queue lay where no host could see it: in sockets, which hold about 10 MB for each connection, and in the clients behind them.

Two rules that are right for a long pipeline kept it there. A host reads a connection only as fast as it runs it, and each reply gives the requests behind it 4 s more.

## What makes it hard

A flood and a bulk load look the same on one connection: a socket that is never empty, and a client that reads its replies. Refusing the second would break `valkey-cli --pipe`.

| Option | Verdict |
|---|---|
| Read everything at once, date it, and refuse by age | Not built. It refuses most of any bulk load, and the host would hold the flood in its own memory |
| Read a fixed amount ahead, and refuse by the age of that | Not built. It is a least rate in bytes, which a load of slow scripts misses on an idle host, as does any load during a failover |
| Refuse when the scheduler's queue is long | Not built. A tick's replies wake a hundred tasks at once on a healthy host. And one tenant's 200 busy connections would get its neighbour's bulk load refused, which has half of the host |
| Smaller socket buffers | Not built. The client's own buffer and queue are the larger part |
| **Refuse old input, but only on a connection that gets a small part of a thread on a host that has been busy for a second** | Kept |

The scheduler already knows both. A task gets one turn in (waiting tenants × its tenant's waiting tasks), so a neighbour counts once whatever it opens. The second is summed from steps of 20 ms at most, so a host that wakes from a pause is not overloaded.
The bound of 8 for each thread is by arithmetic: fewer full sockets than that empty by themselves in a second or two.

Input has no date, but none is older than the last time that its socket was empty. Once that is half a second ago, everything is refused until the socket is empty again. That is coarse, and refuses some young requests.
It needs no memory, and it is the only way to learn that the backlog has ended.

redis-py and go-redis are exempt. They send nothing more until a pipeline has been answered, so their backlog cannot outgrow their callers.

The owner may be the slow one, while the backlog lies at a relay. So an owner sends `Strained`, and the relay refuses without forwarding. [Limits](tenant-limits.md) use the same word, with an age of 2 s.

## Where `UNKNOWN` came from

A `TRYAGAIN` that is a flight's first reply makes go-redis send the flight again, so it is reworded if other writes of the flight may have run. In a stream, any read that ends between two requests, with no reply owed, begins a "flight".

The first build reworded such a refusal as `ERR`, which is true and makes no client resend. In the runs below that was 69 to 89 replies of over a million. But the load generator rightly counted each as a wrong answer: a valid `SET` on a fleet with default settings
must not be told that it is at fault. So a flight's first request is never refused for the age of its backlog. It runs, and the refusals queue behind its reply. `ERR` remains only for a tenant's own limits.

## What it gains

This is `scripts/bench flooded` at half its size: three hosts of two threads on two cores, each offered 100,000 writes a second for 8 s. It is a debug build, on a machine of 32 cores with a load average of 51 to 58,
so trust only large differences. Each row is one run, and the builds alternated. No answer was wrong. The generator drops what it cannot send within 2 s, which was 0.7 to 1.1 million requests in each.

| | Backlog after the flood, s | `UNKNOWN` | Median wait, s | Longest wait, s | Acknowledged a second, until the backlog was gone |
|---|---|---|---|---|---|
| At the owners, before | 8.2 | 0 | 4.2 | 15.4 | 85,000 |
| Now | 1.9 | 0 | 0.9 | 9.1 | 60,000 |
| Through any host, before | 12.3 | 3,060 | 4.9 | 18.9 | 61,000 |
| Now | 2.5 | 0 | 1.4 | 8.0 | 50,000 |

An earlier pair of the old build had backlogs of 7.8 and 11.2 s, and 6,816 `UNKNOWN` in the second.

Five runs were worse. The load average was then 118 to 142, and the hosts got only about 0.7 of their two cores. The backlog lasted 5.5 to 9.4 s, with 11 to 326 `UNKNOWN`. The old build was not run then.
The guess that running a flight's first request had caused this was wrong: the build without that had 9.0 s in the same minute. By reading, those `UNKNOWN` are first requests that were themselves 2 s old at their owner.

## What is left

[A later page](overdue-turns.md) traces the lost writes and the `UNKNOWN`, and raises the age to 1.5 s.

- Refusing is not free: the bytes are still decrypted and parsed, in the tenant's own share of the processor. So the busiest tenants of a flood cannot even be refused as fast as they send, and their waits stay at some seconds until it ends.
- Fewer writes are acknowledged for each second of a flood, since that work competes with them. A parser that skips a refused request's words would save their copies, about a tenth of the profile.
- A flood on a host whose disk or mirrors are the limit, and not its processors, is still left to the 2 s hold on writes and the 4 s deadline.

## First replies in a flood of many tenants

With 1,500 tenants a host, [nearly every `UNKNOWN` was a reworded first refusal](bugs/B3048-a-flood-gave-unknown.md).

| Option | Verdict |
|---|---|
| Word it `ERR` or `FENCED` | Not built. The first tells a program not to try again, and the second that the tenant has moved |
| Let `TRYAGAIN` stand for an eager client | Not built. It weakens the promise about first replies, and a long pipeline on a slow link can look eager |
| Refuse the whole flight, until it has surely ended | Not built. That takes 10 s, and a stream has no end |
| **Keep a byte back, so that no flight begins inside a backlog** | Kept |
| Run the first request if the owner sees another behind it | Built first. The owner often sees none, since the conversation has refused them |
| **Run it if the connection's card says that it pipelines** | Kept |
| Give pressing turns a third of every thread, and not of one | [Lost](pressing-on-every-thread.patch). Under a quota that is all of the time, and it went on refusals |

Three hosts of four threads each had a quota of one core, and were offered 100,000 writes a second each for 10 s. Each figure is one run, on a machine of 32 cores with a load of 35 to 135.
Runs of one build differed twofold in what they acknowledged, so only the counts of `UNKNOWN` say much. No answer was wrong, nothing was fenced, and other clients were calm 2 to 4 s after the flood.

| | `UNKNOWN` of the flood's 3 million | Thousands acknowledged |
|---|---|---|
| Before | 5,592; 6,104 | 542; 410 |
| With the byte kept back | 5,564 | 377 |
| And the first request run, if the owner sees another | 1,691 | 341 |
| The last two rows, with more pressing turns | 8,008; 3,726 | 146; 98 |
| **With the card instead** | 258 | 211 |

So the byte gains nothing there. It is meant for 133 tenants a host, behind a balancer, at 200,000 writes a second on 0.7 cores. One pair of runs had 4 reworded refusals without it and 1 with it, which proves little. Its evidence is its test.

The card first said so of redis-py and go-redis too. That was a mistake: a write of theirs that runs at 3.9 s, and is answered late, runs twice.

## A flood of S3

The same hosts, with 133 tenants each, were offered 8,000 small `PUT`s a second each. No request to S3 failed, nothing was fenced, and all was calm 4 s after the flood. The longest wait was 13 s, and most of the same tenants' Redis writes got `TRYAGAIN` meanwhile.
With half a core, which the other clients nearly filled by themselves, they were not calm after 13 s.

S3 refuses nothing by age, and that was left so. A connection has one request under way, so the backlog is bounded by the connections, and the libraries wait a minute.
