# B2120: a crowd that kept hanging up shut out a patient client at its address

## Found by

The model that tested the new scheduler, by timing logins beside a flood, on the builds before and after it. It was never released.

## How it showed

One process sent a host TLS greetings as fast as it could, and reset each connection once it had opened 500 more. A client at the same address logged in again and again, with a time-out of 5 s.
Behind a balancer, every client has the same address.

Before the change, the median login took 133 ms in one run and 486 in another, and none failed. After it, there were at most four logins in 4 s, and some failed, in each of four runs. Those from another address did not fail. These were debug builds on a busy machine.

## Cause

[The turn of a client that has gone passed to its source's newest](../reconnect-storm.md). So each one that had gone cost a whole handshake, where it had cost next to nothing.
The line then moved only as fast as handshakes did, and grew to its 8,192. A patient client was served only if it happened to be the newest. Otherwise it waited until it was the oldest, and was closed to make room.

It was true that nobody waited longer than if the crowd had stayed. But to stay, a crowd needs 8,192 open connections, and this one had 500.

## Fix

At most three saved turns pass to the newest for each oldest client that is still there. So the door skips all that have gone, as it used to, and a patient client is at the head once those before it have given up.
In a storm, three handshakes in four still go to clients that have time left. A passed turn that finds its client gone does not pass again.

With the fix, the median was 110 and 127 ms, and none failed. In `scripts/bench reconnect-storm`, the 4,500 clients with a time-out of 1 s were all in after 7 s, against 13 before it. Each was one run, and the machine's load was not the same:
the patient clients took 11 s and 4. Bare connections that come faster than the door can skip them still fill the line, and some logins from their address are then closed, as they were before the change.

## Test

`a_patient_client_gets_in_amid_a_crowd_that_keeps_hanging_up`, in `crates/shares/src/lobby.rs`. The storm's test is beside it, with its limit unchanged.
