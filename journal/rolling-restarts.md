# Rolling restarts

## The problem

Restarting every node of one release in turn, at the peak, gave a p99 of 437 ms, a longest wait of 2.2 s, and 16 s for each busy host's stop. The aims were 40 ms, 250 ms apart from replies that a stopping host keeps
back, no errors, and at most 0.01% of requests cut off.

## Method

The machine was too busy for wall-clock figures: a real roll had a median of 65 ms. So `checks/sim/src/roll.rs` runs real TLS clients against real ports on the simulated clock. There are nine hosts with 20 tenants
and 300 writes a second each, and one open-loop connection for each tenant. The simulator's coarse timers put an undisturbed write at 39 ms, and at most about 46. With three hosts it gave a p99 of 427 ms, close to the real one.

## Where the time went

- **Replicas cost little.** Two witnesses go on. Restarting all three delayed about 25 writes past 70 ms, and none past 97, so that was left alone and its cause not traced.
- **Copying was already right.** On real processes a returning host was sent 0.6 to 0.8 s of its cell's writes, and none of the data that was loaded before.
- **A move took five round trips:** the drain, the fence, the relay's read of the head, the login's confirmation, and the write.
- **Most of it was the parting.** A stopping host keeps the end of each reply back until its client has been silent for 0.2 or 1.6 s. A client that sends whatever its replies do is never silent. So for 15 s each of its replies
  waits for its next request.

## Trials

| Change | Clients | A host's stop | Over 70 ms | p99 | Longest |
|---|---|---|---|---|---|
| Before, with three small hosts | ioredis | 15 s | | 377 | 1,076 |
| ioredis is closed at once | ioredis | 0.8 s | 0.99% | 70 | 203 |
| And the old owner names its heir, where the login is not confirmed | ioredis | 0.8 s | 0.64% | 53 | 140 |
| The same | unnamed | 15 s | 1.39% | 119 | 1,090, or 129 without replies that were kept back |
| And a guess that the client streams, which was rejected | unnamed | 15 s | 0.32% | 45 | 914, or 135 |

**ioredis needs no waits.** They are there for libraries that send a whole pipeline again. ioredis sends again only what has had no reply, but fails the rest of a pipeline that was partly answered. So it is closed only after a burst of under
4 KiB, which cannot be the first TLS record of a longer write. It gets a second in which to be owed nothing, which left 2 of 69,000 requests to cross a close. node-redis keeps its replies too, but rejects what crosses a close, so the
waits still spare it errors.

**The heir's login needs no confirmation.** No client hears of it, no write is in doubt after the old owner's last word, and every request still passes the gate. A client's own `AUTH` is confirmed as before.

**Guessing that a client streams was rejected** ([the patch](streaming-guess.patch)), although it mends the p99. It takes eight short, spaced pieces in one flight as proof, and then keeps nothing back. A client that writes a pipeline command by command from a busy
thread looks the same. It would then be served until the 15 s are over, be cut in the middle of a pipeline, and run its writes twice. Nothing on the wire shows that a client has read a reply. So a library earns a quick close by
its name and a test, and others pay in time.

## What is left

With clients that never pause and are not ioredis, a small fleet misses the p99, and a stop takes 15 s. The delayed share falls with the fleet's size, since one host parts at a time: 1.3% of nine hosts' writes were kept back for over 70 ms.
With ioredis the whole roll of nine hosts took 10 s, so its two or three moves for each tenant are a large share of a short time. The next round trip to go would be the drain's, by fencing behind the old owner's last anchor.

## In the simulator, towards 0.9.0

These figures are from the simulator, with the ledger about 30 ms away: nine hosts with 20 tenants and 300 writes a second each, restarted back to back behind a balancer.
Its coarse timers make an undisturbed write take 39 ms. `ROLL=9,20,300 cargo test -p keelbox-sim --test roll -- --nocapture` repeats them, and `scripts/bench roll roll-ioredis` times real processes.

| Clients that never pause, and are | A host's stop | A write's p99 | The longest write | Cut off by a close |
|---|---|---|---|---|
| ioredis | 0.8 s | 53 ms | 140 ms | 0.003% |
| Any other library | 15 s | 119 ms | 129 ms, or 1.1 s for a reply that a stopping host keeps back | 0.015% |

Neither kind got an error, and no request that was cut off took effect.
With three hosts (`ROLL=3,8,100`), the second kind has a p99 of 637 ms, and a longest write of 1.1 s. By [reload](reloads.md) those are 58 and 178 ms, and no connection is closed (`--test reloads`).
