# B892: bills were too high

## Found by

The models that tested as a user, tested the operator's tools, and read the known limits.

## How it showed

Each move billed every subscriber one request. A cancelled download was billed megabytes that were never sent. While a host was down, totals fell from one API process to the next, and then rose again.

## Cause

The batch that brings subscriptions to a new owner counted as the client's. A download was counted as the owner read it. The highest counts were only in each process's own file.

## Fix

That batch is not billed. An S3 answer is billed as it is written, by the host that has the client's connection. Each reading leaves every host's counts with two other hosts, as vouchers that only an enclave can make.

It also leaves their sum with the ledger. While a host and both of its keepers are silent, a reader that has seen less than that sum fails, and reports no lower total.

## Test

`pytest tests/clients -k B892`.

## Cost

Two orders, a header between hosts and the file `usage-kept`, all at level 8. Before that, an owner bills what it has given a relay. A reading moves each count about five times in place of once, syncs one file on each host, and makes one entry of the log. A viewer may make that entry, so a false one could fail readings while a host is down. The time was not measured.

## What failed

Keeping the counts in the ledger was rejected: every reading would put megabytes through Raft.

## Still open

The model that tried to break this fix emptied a host's disk while both keepers of its counts were down. 201 requests fell to 0, with status 3. The ledger's mark is checked only for hosts that are missing. This has no test yet.
