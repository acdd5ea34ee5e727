# B1: a move closed a relayed pipeline of large values

## Found by

The models that tested Redis clients and that checked a record of clients' requests.

## How it showed

With 12 pairs of `INCR` and a `SET` of 1 MB in each pipeline, redis-py asked for 72 increments and 81 were stored, with no error. A stalled disk on
the owner did the same.

## Cause

A relay kept at most 2 MiB of requests. It could not carry a request that it had dropped to the next owner, so it closed, and the client sent the
pipeline again.

## Fix

The relay was rewritten around one rule: every request is kept until it has its reply (`resp/src/relay/transcript.rs`). It keeps a part of a reply
back, stops reading at 8 MiB, and answers in the owner's stead when it must. That deleted the limits on what was kept, the opaque mode and the counts
of errors.

A client that writes a whole pipeline before it reads is never left blocked. Its replies are kept as far as the share allows, on the owner too, and
the rest of its requests are counted and refused (`resp/src/inlet.rs`).

A move cuts a tunnel only once reads from that very tunnel have found nothing for 0.3 s (`enclave/src/tunnel.rs`). A long request that must start again at a new owner is read at the client's own speed.
Past a full share, transactions that have ended are counted together, so any number of them can be refused.

## Test

`tests/clients/test_pipelines_moved.py`. `test_pipelines_random.py` counts every `INCR` of redis-py, ioredis and node-redis through random
faults. The fuzz target `relays` plays the transcript against a model.

`test_relays_slow.py` has slow links and slow neighbours, and `resp/src/inlet.rs` has a test of 16,384 refused transactions.

## Cost

A relayed connection holds up to 8 MiB of requests, charged to its tenant, and a reply of up to 8 MiB is stored before it is passed on. Tunnels begin
with a preface, so hosts of 0.4.0 cannot relay to these. In two runs of debug builds on a busy machine, pipelined SETs of 256 bytes ran at 116,000 and
122,000 a second directly (0.4.0: 139,000 and 161,000), and at 82,000 and 101,000 through a relay (104,000 and 132,000). Those builds also differ by
the release's other fixes.

A long request that starts again on a slow link between hosts can get `UNKNOWN`, in a move too, if it needs over 4.4 s more once its client has sent it all.

## What failed

The first test for a client that does not read took any accepted write for progress. Linux takes one more record every two seconds, so the client was
never found to be stuck.

The model that tested clients found three regressions in the first version, each of which made redis-py write several times with no fault: a relay
that stopped reading at 8 MiB while the replies filled the share; a long reply on a slow link taken for a silent owner; and a long request that was
stored whole before it was sent on. `test_relays_slow.py` has them.

The model that read the rewritten relay found one more cause, which 0.4.0 has too. A relay that was not reading a tunnel, because its client was not, took the owner for stuck, and
cut the tunnel once the tenant had moved. Now only a tunnel that is being read can put its owner in doubt (`enclave/src/tunnel.rs`).

The model that read that change showed two more, both in 0.4.0 too. A slow upload by the same tenant put the owner in doubt, and all that tenant's tunnels were cut together. And a relay stopped reading a
long request while it sent the start again, until redis-py timed out. Reading it at the owner's pace was tried first, and failed: the end then lay in the sockets for seconds while the client's time-out ran.
