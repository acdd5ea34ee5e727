# The witness loop

## The problem

At `fd6e830` a replica spent about 225 µs on a host's message and 7 µs on an anchor, against a prototype's 14 and 0.5. A message passed through a
task for its link, waited for the lock that Raft holds through a whole entry, and shared the Raft log's syncs. The leader got every anchor twice. So hosts had to
leave 9.4 ms between messages, and any shorter gap collapsed the group.

The bar was 0.7 cores for one replica under 72 hosts that each send every 3 ms, and no collapse at twice the load or on half the cores.
**The first is missed: it takes 1.2 to 1.3.** The second is met. [The manual](../docs/internals/witnesses.md#the-witness-loop) has the design.

## How it was measured

Three replicas and 72 stand-in hosts ran on one otherwise idle 32-core EPYC virtual machine, over loopback and on one disk. The hosts had 9,600 tenants, and
sent 86,400 signed anchors a second and as many confirmations. [This patch](witness-crowd.patch) to `968f13c` makes `ledger-bench` that load:

```sh
cargo run --release -p keelbox-ledger --example ledger-bench -- --hosts 72 --tenants 9600 --rate 86400 --threads 8 --duration 9s --retention 8s
```

`--follow` makes the hosts keep to the gap that the witnesses ask for. The allocator had the product's settings. Cores are the mean of the three replicas over
5.7 s, and a wait includes the wait for the tick. Each figure is one run. The machine drifted by 0.15 cores within a sitting, so compare within a column.
Over loopback, a replica's write also pays for delivering the packet and waking its host.

## What each change gave

Cores, and the p99 in ms, at 24,000 messages a second, in three rounds of one sitting:

| Build | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `b2bee3d`: no second copy, but the old path in the replica | 2.0; **3,828** | 2.1; **3,625** | |
| The loop, as at `27472bd~1` | 1.35; 9.0 | 1.33; 9.1 | 1.27; 8.0 |
| And packed volumes (`27472bd`, since taken out) | 1.41; 9.4 | 1.37; 9.2 | 1.26; 7.3 |
| And freed memory kept for 10 s (`23e476d`) | 1.36; 9.4 | 1.23; 7.9 | 1.21; 7.4 |
| And Raft's changes taken during the sync (`968f13c`) | 1.35; 8.9 | 1.23; 7.6 | 1.21; 6.9 |
| The last, with huge pages | 1.30; 8.3 | 1.20; 7.3 | |
| The last, with two threads for Raft in place of eight | 1.34; 9.1 | 1.24; 7.7 | |
| The last, reading every 2 ms in place of about 1 | | 1.21; 8.8 | |

The old path did not keep up: its witnesses filled, and the hosts sent the leader 14,000 to 20,000 batches a second. Huge pages and fewer threads gained too little to
give a replica settings of its own. Two earlier changes were timed only on a busy machine, where no gain showed above the noise: judging by a tenant's row
alone (`a93144b`), and fetching many rows side by side (`d6b98ec`). They were made because lookups that missed the cache led the profile.

With hosts that follow the gap, on `968f13c`:

| Load | Gap asked | Messages a second | Cores | p50; p99 |
|---|---|---|---|---|
| 3,600 anchors a second | 0.14 ms | 3,600 | 0.57 | 0.9; 1.7 |
| 86,400 | 7.5 ms | 11,500 | 1.12 | 5.8; 10.3 |
| 172,800 | 11 ms | 6,500 | 1.37 | 9.6; 17.7 |
| 86,400, each replica held to one core | 10 ms | 9,600 | 0.82 | 7.8; 26.4 |
| 86,400 on `b2bee3d` | | 2,300 | 2.9 | Collapsed |

The gap is one sample near the end, and the messages are a mean. It is longer than the 2 to 3 ms that was hoped for, since a message costs more than was assumed.

## Where the 1.2 cores go

| Thread | Cores | |
|---|---|---|
| The loop | 0.8 | About 19 µs a message, from the slope between two rates. The other 0.4 is about 5 µs for an anchor with its confirmation and its share of the turns |
| Its syncs | 0.12 | About 600 a second |
| Raft, applying and history | 0.3 | 0.1 of it is there at any load |

On 8-core virtual machines with real hosts and a noisy farm, a replica took 1.2 to 1.4 cores at 9,300 messages a second, against 1.9 to 2.3 for `fd6e830` at 5,000.
No function had more than 4% of a profile there, of a slightly earlier build. Over loopback the kernel is about half of the loop, and lookups and copies lead the rest.

So 0.7 needs fewer messages or cheaper sockets, and an anchor that is handled as bytes from the socket to the volume, with no parsed record. Neither was built.

## Choices

- **The sync is on another thread.** On the loop it would save two wake-ups in each turn, but a hung disk would stop confirmations and collections.
- **The loop dozes outside its reactor.** A thread that waits in `epoll` is woken by every message. With no pause between reads (in an earlier sitting), it took 5,100 turns and 1,200 syncs a second, and
  1.43 cores against 1.17 to 1.39, for a median 1 to 2 ms lower and the same p99. So it reads four times in a gap, and at least every millisecond.
- **A socket moves to the loop's reactor when the loop first polls it.** TLS and the greeting stay where they were, and no interface knows of the move.
- **The table is a copy, fed through one queue.** A lock-free view of Raft's state would have spared the copy, but a close, a collection and an anchor must be seen in one order.
  The start ids go beside the queue and not through it. Seeing them early is safe, and they are set before the probe that changed them is answered.
- **Two files, written over in turn.** A growing file's sync waits for the filesystem's journal, and so for the volumes. The files hold a set, so a frame of an earlier lap
  needs no mark. Copying all kept anchors at each turn of the files would make a long sync four times a second. Only those that are still kept half a lap later are copied, which is usually none.
- **An entry names only anchors that are 10 ms old.** A younger one may not have reached a follower, which would then fetch it. Younger ones go whole, and only ahead of a host's own anchor.

## Wrong guesses

- **The first gap counted the whole turn as the messages' cost.** A longer gap spreads a turn over fewer messages, which then look dearer. It asked for 12 ms at the peak, and for 12 ms at a
  twenty-fourth of it, where the p99 was 14.9 ms and is now 1.7. Only the sockets' time counts now, and the turns' cost comes off the time that is left.
- **That parsed records in the open volume were the cost.** `27472bd` kept only their bytes, wrote volumes a block at a time, and moved the freeing of records off the loop. Neither the loop's share nor
  the total moved, so it was reverted.

## What fed on itself

A run on a machine that was starved by other work showed the second and third of these. The others were found by reading. Each has a test.

| When the ledger was slow | Now |
|---|---|
| The sweep collected whatever was half a second old, and so proposed again all that Raft was behind with | It collects only what the leader has not heard itself |
| A late anchor's second copy reached the leader after its volume had closed, and its verdict was read from the disk | The hashes of the last closed volume stay in memory for 5 s |
| A full witness declined everything, and hosts then had no gap to follow | A backlog raises the gap, to 25 ms when full, and hosts follow it even from a witness that declines |
| A witness whose link lagged declined anchors that Raft had already brought it | It remembers those by hash, and vouches for them |

## What is left

- A message with both anchors and confirmations has one answer, so its confirmations wait for that replica's sync. Another replica's answer usually comes first.
- A witness keeps 50,000 anchors, which is 0.6 s of the peak. An election that takes longer sends the hosts to the new leader with all that they have.
- Time stands still during a turn in the simulator, so the gap there is zero unless there is a backlog. The pace has only its unit tests and the runs above.
