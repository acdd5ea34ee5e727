# The dates of objects

## What was wrong

- `aws s3 sync` sometimes uploaded the same files twice, on a quick machine. It compares a file's time, fraction included, with the
  listed date. We rounded dates down, so a file made at 10.2 s and uploaded at 10.9 s was newer than its object. The suspect had been
  the time last heard from the ledger, which only made it worse. At `c053320`, 1,101 of 1,101 `PUT`s were dated before they were sent.
- A write took the later of that time and its client's date. So a client 2 s fast made the next version look older.
- Two versions of one second had one date. `If-Modified-Since` gave a stale 304, and `If-Unmodified-Since` overwrote the newer.
- A write was judged before its commit, and a host could freeze between the two.

All seven tests in `test_s3_dates.py` fail at `c053320`, and so does `test_s3_dates_failover.py`.

## No earlier than the request

Only a time that the ledger tells after the request has arrived is no earlier than it, and a write learns that when it is already
anchored. Whole seconds leave room to guess.

The figures are for 4 KiB `PUT`s on 12 connections, with one replica 60 ms away, in runs of 8 s and about 1,000 requests. They count
answers that took two round trips or more. The machine was very busy, and the build was not a release build.

| Option | Two round trips | Why not, or why |
|---|---|---|
| Ask the time first, as presigned writes did at `c053320` | 100%; p50 129 ms | Slow. The request can still be held back after it has asked |
| Use the commit's deadline as its date | not built | Right in one trip, but 8 s ahead. `sync` would skip a file that was changed within those 8 s |
| Round the time last heard up, and raise it in a second commit if the answer is later (`MAX_LEAD` of zero in `dates.rs`) | 7.9 to 13.3% in four runs | Every write in the last round trip of a second pays |
| **The same, guessing from how long ago that time was asked for** | 0.3 to 3.4% in seven runs, and 9.3% in one beside the test suite; p50 63 to 71 ms | Kept. The host's clock moves only the guess. No date was early or over a second late |

A guess that is too late would show a date that then rises, so that reply waits for the second to begin. The raise could go out
behind the reply, but a kill would then leave an acknowledged write with an early date.

## Two versions in one second

| Option | Why not, or why |
|---|---|
| Each version a second after the last | A busy key runs ahead without bound, or takes one write a second |
| Mark a version that shares its second, and let no date match it | It never gets a 304, and a writer that locks by date is shut out for good |
| **Store the next second, and show no date later than the current one** | Kept. Any number of versions can store that second, since only the last is ever shown with it. The price is that such a date rises once |

That needs each writer to read the clock later than any reader of the version before. Transactions run optimistically, so a writer
takes the region's lock first. It also needs the date of a file that has gone. An entry for each removed name would need sweeping, and
one date for the whole tenant would make the dates of unrelated new files rise. So the entry with the newest id has a Bloom filter of
the names that were written and removed in one second. A false hit costs a date that rises.

Dates are rounded when they are stored, so objects from earlier releases show the dates that they always did.

## An expired signature

The commit's deadline is the signature's end. But a missed deadline ends the generation, and anyone with a URL could send it in its
last millisecond. So in its last 8 s a write is judged first, must begin by the end, and has 8 s more to be anchored. A body adds to
that, since the enclave cannot tell a host that holds bytes back from a slow client.

At first such a write could also begin 2 s after the end. Then the test of a paused host failed once, on a busy machine, with a 200 for
a URL that had expired during the pause. That slack is gone. The test was at fault too: it sent its request without waiting for
`SIGSTOP` to take effect, so the host could judge the request, or finish it, in time. Before the change, 7 of 35 requests to a host that had not yet stopped got
a 200, and none of 85 to one that had.

## Since then

Rounding up put listed dates in the future, and the guess and its second commit are gone: see [B15](bugs/B15-dates-in-the-future.md). Today's rule is in
[dates-in-one-trip](dates-in-one-trip.md).
