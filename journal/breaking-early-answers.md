# Trying to break early answers, jobs, restarts and names

Only their authors had tested these. A model that had written none of them read the gate, the run's exchange, the owner's attachment and the runner, and then used them as a user would.
It looked for one thing above all: a way out for something that rests on an early answer which is then lost. Nothing here was run under load, or timed.

## What broke

Each has a test that failed before its fix.

| Bug | What | Its kind |
|---|---|---|
| [B490](bugs/B490-a-restart-closes-a-waiting-call-in-order.md) | A restart closed a connection in order that waited in a backlog | Half looks whole |
| [B495](bugs/B495-a-jobs-cut-output-looks-whole.md) | A kill cut a job's output, and its status was 0 | Half looks whole |
| [B496](bugs/B496-bytes-for-a-lost-link-give-0.md) | Bytes for a killed peer were dropped, and the status was 0 | Half looks whole |
| [B492](bugs/B492-the-control-socket-tells-of-an-end.md) | The control socket closed as the program ended | An end passes the gate |
| [B493](bugs/B493-a-subscriber-leaves-before-the-gate.md) | A subscription ended with its connection | An end passes the gate |
| [B491](bugs/B491-a-quick-reset-counts-as-no-connection.md) | A peer's quick reset gave 125 | A wrong status |
| [B494](bugs/B494-a-killed-job-loses-its-status.md) | A killed job gave 125 for 137 | A wrong status |

No byte was found to pass the gate. Both leaks were of something that *stops* existing, which no barrier sees unless somebody holds it open.

For B490, three other fixes were weighed and not built. A set of the connections that a kill has cut races with the accept, and its stale entries reset later connections with the same ports.
A socket's age from `TCP_INFO` needs every kill's lists for ever. Setting `SO_LINGER` on the victims' sockets needs each process stopped, and its descriptors taken.

## What held when tried

`test_no_way_out_carries_an_answer_that_is_lost` pauses the ledger, lets a program hear an `INCR`, and kills the owner. Before that, the program hands the answer to every way out:

| The way | What was seen outside |
|---|---|
| A published connection, and its close | A reset, and no byte |
| A call to a server by its name | No connection |
| A lookup of a name that holds the answer | No report of it |
| `PUBLISH`, to a subscriber outside | No message |
| `RPUSH`, to a `BLPOP` outside | `UNKNOWN` |
| A linked run that stores and prints it | Status 75, no output, and nothing in its volume |
| A job that reads it from `/tmp`, prints it and exits 3 | Status 75, and no output |

These were tried too, with no lasting test:

- An owner and its run were paused, the tenant failed over, and a key was changed. Both woke with the ledger paused, and the program read the key. In four tries, with and without a volume, the old value never came out.
- A program polled a key with 8 s to live while the ledger was paused for 10 s. It ended with 75 and no output.
- Names in upper case or with a final dot, `localhost`, an underscore and port 53 work. A URL, an address, an empty or long label, a name that is not ASCII and a port out of range are refused with a message.
- 3,000 random packets and a name that points at itself leave the name server answering. A name with a newline and an escape is reported as text.
- A program that exits in a `BLPOP`, a subscription, a `MULTI` or half a command ends at once, and leaves no waiter, subscriber or write.
- Seven restarts of a served database, four of them at once, failed none of a linked client's 265 connections, and its log had each line. A run can link to itself.
- `keelbox exec` gives 127 for an empty command, 126 for a folder and 125 for a full disk, and takes closed streams and words that are not UTF-8.

## What held when read

- A barrier of a run with no volume passes at once only without a position, and the position is set under the lock that hands over the answer. Credit and resets on a lane count as heard.
- A run tells its peers of its end only after its last barrier.
- Scripts are stored with the records, so `SCRIPT EXISTS` waits as any read does. A read-only script cannot publish.
- A wrong guess: that `INFO` counts a program's connections to the records port, and so shows them early. It counts only the host's own sockets.

## Odd, but as on any machine

- A program that sends 20,000 commands and closes without reading had 11,201 run, and status 0. A socket that is closed with unread replies is reset.
- Bytes for a port that the linked run does not serve meet that run's reset, so a program that has already closed exits 0.
- A program that dies of a restart's SIGTERM closes its connections in order, as any process does that ends by itself.

## Not tried

An owner that is cut off but runs, a restore under attached runs, and a job on a terminal as an answer is lost.
