# Expiry on a clock that the host can delay

## The problem

Every stock Redis application begins with `SET ... EX`. An early expiry is a lost write, and the enclave has no clock of its own to
trust. It has the ledger's time, but only as last heard, and the host can make that as old as it likes. A time that is no earlier than a
request comes only with the answer to a ledger operation sent after it, which is after the write has been applied.

## Starting a lifetime

| Option | Round trips | Fault |
|---|---|---|
| Start from the time last heard | 1 | The host holds the ledger's answers for an hour, and a key set for an hour is born expired. It is a planted bug now, and the simulator catches it |
| Ask first | 2 | Doubles the wait of the commonest write |
| Guess a little ahead, and correct the guess if the anchor comes back later | 1 | The host kills the enclave between the two, and the guess stands. `PTTL` also exceeds the lifetime just asked for |
| Have the ledger reject an anchor that arrives after the guess | 1 | A hiccup of 100 ms ends the generation. With 8 s it is now [the bound on the ticket](deadlines.md) |
| Store the lifetime with a ticket, note the time that its anchor brings back, and store the deadline afterwards | 1 | Kept (f7cfb9f). A second write for each key |

If the owner dies before that second write, its successor needs a bound on when the first landed. "Now" is safe, but lets a host stretch
a lifetime by staying down. So the ledger keeps the time of each chain's last anchor before its newest fence. A host could still stretch
one without limit, by holding the second write back while another landed. [Deadlines](deadlines.md) ended that.

## Finding a key alive

A read can run first and be checked at the gate, against the time that comes with its confirmation. If the check fails it cannot be run
again, since later commands of its pipeline have taken effect. So it gets `TRYAGAIN`, and keys near their end ask the ledger first, which
makes that rare.

A write cannot be taken back. But one that keeps the key's deadline, such as `INCR`, writes into a key that is dead anyway, so the same
check serves, with `UNKNOWN`. One that would let the key outlive its deadline, such as `EXPIRE`, has to ask first. Storing its effect as
conditional on the anchor's time was worked through and dropped: after a crash the successor has only an upper bound on that time, and so
must either lose an acknowledged renewal or revive an expired key.

### A renewal in one trip

Asking first doubled the wait of every rate limiter and lock, whose `EXPIRE`, `SET IFEQ` or transaction meets a key with a lifetime. [Deadlines](deadlines.md), which came
later, make it needless. A dated write takes effect within 8 s of the time heard, or never. If the key lives past that, it was alive when the request arrived, and no
successor has anything to work out. A command that ends up writing nothing has no deadline, so its reply is checked at the gate as a read's is.

| Option | Keys that still take two trips | Fault |
|---|---|---|
| The write's deadline is the key's own | None | A client chooses a deadline of 1 ms, and missing it ends the generation for all the tenant's clients |
| The usual deadline, if the key outlives it | Those in their last 8 s | Kept |

The price is one more case of a known doubt. One witness with wrong clocks can keep a late anchor, whose write is then `UNKNOWN` and takes effect. That write may
now be a renewal which arrived after its key's end. Nobody can have been told that the key was gone.

`checks/sim/tests/trips.rs` counts the trips: each of these took two, and takes one.

## Finding a key gone

The first idea was that "the deadline has passed" needs no write, as the ledger's time never goes back. It fails between two requests:
one reads the time, a second reads a later time and reports the key gone, and then the first applies `PERSIST`. So a key expires only by
being deleted, in the tenant's one order, and that reply waits for the deletion's anchor like any other.

## Where the expiry is kept

Records of the released format are bare values, so there is no room for a tag. Type and expiry are in a space of their own. A plain
`SET` must clear them, which would cost every blind write a lookup. The region already knows an upper bound on each space's count, so a
tenant with only plain strings checks that once for each transaction, at the end, when it has to take the lock anyway.

The price is paid by tenants that use expiry: their writes look up the old entry while holding the tenant's lock, so they do not spread
over cores, and `SET ... EX` writes seven entries in all. An index that lists a key only at a lower bound of its deadline, and a list of
unstarted keys kept in memory, would halve that. Neither was built.

## What the simulator said

One seed found keys alive 450 ms after their time. The ledger's only replica had been frozen, and the simulated machine's clock stayed
behind. That is a wrong clock on a majority of the ledger, which is trusted, so runs with expiry now leave the replicas' clocks right.
300 seeds then passed, with 75,000 answers checked.

The planted bug that starts a lifetime at the time last heard was first caught by one of 200 seeds, and after unrelated changes by none.
A storm's few clients are all waiting before that time has grown old. It is now caught by a story with 40 clients and a delayed ledger.

## Sweeping

The first sweeper kept its place by deadline alone. With 300,000 keys that shared one, each step passed over all that the earlier steps
had deleted, and the space took 30 s to come back. Keeping the key as well made that 2.6 s. Steps of 2,048 keys on another thread and
steps of 256 within a slice gave the same rate of `SET EX` within the noise, so the simpler small ones stay.

Three million keys that expired together, in no order, then took 55 s. A million took 19 to 25 s on a busy machine, all on one thread, and the profile showed
two waits for memory.

| Cost | Change | A million keys, busy machine |
|---|---|---|
| About 30%: each scan of `Due` first sorted every recent entry, the scattered deletions in `Records` and `KeyMeta` too | A tail is sorted a space at a time | 21 s, and 17 s of the processor against 20 |
| About 45% of the rest: two lookups in the tree for each key | A step looks all its keys up first, on the threads that read ahead for `GET` | 12 s, and 21 s of the processor |

On an idle machine a million went in 8.0 s, against 19.6 s at c053320 (medians of three, `scripts/bench-records upkeep 1000000`).

Three others were not built. Trusting the listing saves a lookup, but a stale one would then delete a live key. Deleting blind only moves a lookup to whoever
next wants exact totals. Walking `KeyMeta` in order makes every lookup cheap, but leaves millions of deletions in `Due` for one scan to pass.

## Reads that delete nothing

A read that met an expired key deleted it, and so was a write. With both mirrors down, one such key failed every `SCAN`. The race above needs only that no
later transaction finds the key alive, and `DBSIZE` already had a way to say so: a time, under the region's lock, before which every deadline counts as
passed. A successor asks the ledger, whose time has not gone back. So reads now run as before, and then undo their deletions and raise that time. The
exception is a lifetime whose start only this process knows, which a successor could start up to 8 s later.
