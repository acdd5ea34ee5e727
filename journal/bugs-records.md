# Bugs in the Redis front end and the load generator

| Bug | Found by | Regression test |
|---|---|---|
| A pipelined `SET` past the quota got `OK` if a `DEL` followed it, because the two shared a transaction and only their sum was judged | the first run of the client tests | `test_reads_and_deletes_work_beside_writes_over_quota` |
| `EXEC` with arguments, outside `MULTI`, got `ERR` and kept its watches; Valkey answers `EXECABORT` and drops them | the comparison with Valkey | `test_replies_match` |
| The generator missed a write that was read and then reported as not applied | a unit test | `a_write_that_was_read_cannot_be_refused` |
| Requests that were read ahead while a client took no replies were not parsed until more bytes came, so a deep pipeline could hang. redis-py timed out and resent it, and the test passed | a test that took 27 s instead of 1 s | `test_a_request_sent_while_replies_are_blocked_is_answered` |
| The room for a reply was decided before the command waited for the disk, so connections that asked at the same moment each got 64 MiB, whatever the tenant's budget. One tenant could take all of a host's memory | Reading the code | `test_large_replies_asked_for_at_the_same_moment_share_one_budget` |
| A relayed client that took no replies was dropped by its owner, and then kept its connection to the relaying host for ever, under no tenant's limit | Reading the code | `a_tunnel_ends_when_its_client_takes_no_replies` |
| A few connections with commands of 200,000 keys held every worker thread, on their tenant's lock, and a neighbour's write took 1.1 s at the median | A flood beside a neighbour | `a_bulky_transaction_holds_up_its_own_tenant_and_no_other` |
| A transaction that alternated `SET` and `DBSIZE` took time in the square of its length, under the tenant's lock | Reading the code | `test_a_transaction_cannot_count_keys_for_ever` |

## A read passed a write that had been answered `UNKNOWN`

The hostile host found it once, with seed 3, just after every ledger replica had restarted. A relayed connection was told `UNKNOWN` for two writes.
Its next read saw the first, and another connection later saw the second. No acknowledged write was lost, but the connection's order was broken.

A relay may carry on after an `UNKNOWN` only with another owner, and it compared the owners' runs. It took the run from the tenant's head, which
names a restarted host's old run until the new one has fenced. So a tunnel to the live process bore a dead run's name, was cut for that run's silence,
and was opened again to the same process, under its true name. The logs fit this: the hosts had restarted 2.1 s before, and nothing was taken over.

A connection now never returns to a host that it has had an `UNKNOWN` from. The needless cut remains, and costs such a connection one reconnect.
The race has no test of its own.
