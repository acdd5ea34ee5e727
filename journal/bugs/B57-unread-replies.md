# B57: Unread replies filled a replica's memory

## Found by

The model that tested tenants as neighbours.

## How it showed

An auditor sent 4,096 requests for history on each of 20 links, and read nothing. Replicas with 1 GiB each all aborted.

## Cause

A server counted requests and not bytes, and kept each finished reply until the link took it. An auditor's batches for the leader piled up too, 1,024 a link.

## Fix

`wire/src/rpc/server.rs` charges a request for its reply before the work begins, and until the reply has left. A link has 32 MiB, and all of an auditor's links share 4 MiB.
Reads of history, volumes, anchors and mirrors' copies say what they may return. A link whose other replies reach 64 MiB unread is closed, and so is one that
has read nothing for 60 s. That replaces the count of requests and the auditors' lock. An auditor's lanes to the leader hold one batch.

## Test

`crates/wire/tests/links.rs`: `a_caller_that_does_not_read_holds_only_its_room_and_later_gets_every_reply` and
`a_link_is_closed_if_replies_that_were_not_charged_for_pile_up`. The first script leaves each replica at 32 to 36 MiB. The auditor's lanes and the 60 s have no test.

## Cost

A link has at most 16 reads of history or 32 of a copy under way, and an auditor two. Speed was not measured.

## What failed

Closing every link at a limit was dropped on paper, since many tenants that heal over one slow link would reach it honestly.
