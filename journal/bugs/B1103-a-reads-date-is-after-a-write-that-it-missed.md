# B1103: a read's `Date` was after a write that it had missed

## Found by

The model that tested the clients, while it tried to break B822's fix.

## How it showed

A write landed while a read's answer waited for the ledger, and a second ended in that wait. `If-Unmodified-Since` with the answer's `Date` then overwrote that write, in 8 of 8 tries.

## Cause

`Date` was stamped after the wait.

## Fix

A read's `Date` is the ledger's time as last heard before the read began, or its `Last-Modified` if that is later.

For clients that use their own clocks, a generation lists the reads under way, and a write strikes out those that could show it. A read that has been struck out, and in which a second has ended, is made again. That covers `GET` with its first piece, `HEAD`, listings and a 304.

That left a write which comes while the answer is in the network, as [below](#why-no-server-can-judge-such-a-date). So since 0.9.0 no write can depend on a date. A put, a copy's target, a completion, a delete or a form with `If-Unmodified-Since` gets a 501 that names `If-Match`. botocore's model of S3 has no such parameter on any of them. The rule that a missing object counts as modified went too, as only writes needed it.

Dates on reads, and on a copy's source, stay. So does all that keeps them true. There a date that is too late gets the answer that HTTP defines for it, and loses no write.

## Test

`pytest tests/clients -k B1103`. `test_no_write_can_depend_on_a_date` fails on 0.8.0, and the others fail on 0.7.0.

## Cost

A read's `Date` is older by the time that the read took. A read that a write overtakes as a second ends waits for the ledger again, twice at most. It was not timed.

A hand-made write that used a date must use `If-Match`.

## What failed

The same happens with a time that the client takes from its own clock once the answer has come. That time is after the write, so the object really is unmodified since then. The answer may take any time to arrive, so no margin would cover it. The model that tried to refute that agreed for delays in the client and the network. But the host itself holds an answer while the ledger pauses, and could read again after that wait. It now does.

Reading again until no write has overtaken the read was rejected: a name that is written all the time could then never be read while the ledger takes a second to answer.

## Why no server can judge such a date

A write can come while the answer is in the network, or during the third try. The client's date is then after that write. Its request is the same, byte for byte, as that of a client which did see the write and must pass, so no server can refuse just one of them.

The model that worked on disks tried to refute that with what a server could remember, and could not:

| Way | Why it fails |
|---|---|
| Remember which version each connection or secret last read | Two threads share both, and only one of them may have seen the write |
| Refuse until somebody has read the new version | Any other reader, or the writer, lifts that |
| Hold the write until earlier answers have been delivered | TCP acknowledges an answer that a proxy or the client's own socket still holds |
| Answer 503 in place of the third try | It leaves the delay in the network, and a busy name cannot be read while the ledger is slow |
| Pass only a date that equals `Last-Modified` | Every client that sends a later, true date gets a false 412, and the host's own `Date` stops working |
