# A trunk is one stream of frames

## The problem

Behind a balancer nearly every connection is relayed. A profile at 10,000 writes a second, each with a read, showed that a relay added 80 µs to a write's 210, and that 60 of those were the trunk's.
A bare prototype forwarded the same bytes for 15.

[The trunk was HTTP/2](trunks.md), with a stream for each tunnel. So each request and each reply was copied into an allocation of its own, queued under the library's one lock, and framed. At the other end it woke a task whose only job was to copy it
again and charge the tenant, and that task woke the connection's. Two hosts also spread their tunnels over four links, so that few requests shared a write.

## The options

| Option | A host's µs for a relayed write and its read | Verdict |
|---|---|---|
| As it was | 289 to 314 | |
| One HTTP/2 link for a pair | 281, in one run | Too little by itself |
| All tunnels' bytes in one stream of HTTP/2 | 277, in one run, or 258 with other changes | A trial with no flow control and no ordered close. Those would have been ours to write anyway, inside another protocol's |
| Sending every 0.4 ms at most | | The p99 went from 50 to 56 ms |
| **Frames of our own, straight on the link** | See below | Chosen |

The first page on trunks turned our own frames down as "a protocol of our own to keep". By now the trunk had its own beats, its own trailers, a second kind of probe, and three of the library's guards turned off. The ten frames take about as much code as that did.

## The design

- **A connection's own task writes into the trunk's next write,** under one short lock. The trunk's task is woken once, and stands at the back of the crew's queue. So all that was ready before it goes in one call, with no timer.
- **The trunk's task puts what arrives straight into each tunnel's inbox,** and charges it there by the old rules. Both levels' trunks share that inbox.
- **Credit goes back once it is a quarter of the window.** A connection with short requests sends one for some hundreds of them.
- **The owner's beat is its probe, and the relay's sign of life.** An idle trunk had 8 messages a second, and has 4.
- **An idle trunk keeps no buffer but those of its link.** It reads into the stack, and gives its write buffers back at each beat. It is charged 48 KiB at each end, where it was 96, and two hosts have one for records, where they had up to four. The 48 is an estimate from the link's buffers, and was not measured.

## What had to be kept

| What HTTP/2 gave | Now |
|---|---|
| Pings went ahead of queued data. Without that a slow link looks silent, and loses all its tunnels | A full batch takes no more long writes. Each such tunnel leaves one piece of 32 KiB in a line, and probes, credits and short requests join the batch. A test has 400 transfers on a link of 1 MiB/s |
| A reset came ahead of any later answer to a probe ([B112](bugs/B112-unknown-write-lands-late.md)) | A relay's `Gone` joins the batch too. An owner's follows its piece in the line, so that its last replies arrive |
| A setting narrowed every window at once ([B200](bugs/B200-neighbours-close-a-pipeline.md)) | `Window` does. The relay then sends every credit that it was saving up, which could otherwise fill the narrower window for ever |
| A relay could go on writing to an owner that had dropped the tunnel, and so read an upload's refusal | Its writes succeed, and go nowhere |

One thing is stronger. A relay learnt of [its own freeze](bugs/B4-woken-host-runs-an-abandoned-write.md) from a beat, which had to happen to come ahead of a new tunnel's acceptance. `Accept` now carries the owner's clock itself.

One trap: the first beat now leaves before the relay has heard anything. If the dial is held up for 2 s, the second beat would look like a leap. So the relay counts from when it began to dial.

## The step from level 8

A relay chooses the trunk by the level in force when it opens a tunnel. Tunnels that exist stay on HTTP/2 until their clients leave, and that trunk then closes as any idle one does. So `upgrade finish` cuts nothing, but a connection from before it keeps the old cost.

## What it gains

The machine and the load are [those of the guided build](guided-builds-and-huge-pages.md#what-each-gains-by-itself), on one plain build with either trunk. Each cell has three runs of 5 s.

| Writes a second, relayed | HTTP/2: a host's µs | Its p99, ms | Frames: µs | p99 |
|---|---|---|---|---|
| 10,000 | 268, 253, 264 | 66, 52, 56 | 246, 231, 241 | 51, 47, 51 |
| 10,000, with 8 connections a tenant | 340, 329, 343 | 187, 195, 242 | 319, 290, 295 | 165, 119, 140 |
| 15,000 | 218, 217, 223 | 141, 132, 176 | 209, 199, 210 | 145, 112, 125 |

Direct, 10,000 took 198 to 204 µs. So a relay adds about 39 where it added 61, and the prototype's 15 is missed. The guess had been that nearly all of the trunk's share would go.
What is left was not profiled. A relayed request is still parsed, encoded and parsed again, and has a task on each host.

`scripts/bench relayed-transfers` moves 256 MB each way. Its clients are slow, so its rates say less than the two hosts' processor time.

| Through a relay | HTTP/2: MB/s | Processor ms a MB | Frames: MB/s | ms a MB |
|---|---|---|---|---|
| `SET` of 1 MB, 8 connections | 281, 293, 294 | 10.4 to 11.2 | 371, 331, 320 | 6.9 to 7.9 |
| `GET` of 1 MB, 8 connections | 256, 296, 275 | 8.1 to 8.7 | 301, 237, 248 | 5.4 to 6.4 |
| The same on one | 173, 171, 170 | 7.1 to 7.2 | 218, 170, 179 | 4.7 to 5.9 |
| S3 `PUT` | 271, 245, 235 | 9.8 to 10.4 | 372, 324, 227 | 7.5 to 9.1 |
| S3 `GET` | 370, 317, 356 | 6.4 to 7.1 | 447, 377, 355 | 4.8 to 5.6 |
| A volume's write | 28, 29, 28 | 10.3 to 10.7 | 32, 26, 24 | 7.9 to 10.7 |
| A volume's read | 237, 200, 210 | 7.9 to 8.9 | 266, 212, 175 | 6.4 to 8.1 |

The rates overlap, but for the first. Two runs of three were slower for `GET` on 8 connections, and for a volume's write. Records now have one trunk, so two hosts can relay no more large values than one core encrypts. No client here came near that.
