# B892: bills were too high

## Found by

The models that tested as a user, tested the operator's tools, and read the known limits.

## How it showed

Each move billed every subscriber one request. A cancelled download was billed megabytes that were never sent. While a host was down, totals fell from one API process to the next, and then rose again.

## Cause

The batch that brings subscriptions to a new owner counted as the client's. A download was counted as the owner read it. The highest counts were only in each process's own file.

## Fix

That batch is not billed. An S3 answer is billed as it is written, by the host that has the client's connection. Each reading leaves every host's counts with two other hosts, as vouchers that only an enclave can make.

Each host then tells the ledger the sums of the counters that it holds. A reader that has seen less than a silent host holds fails, and reports no lower total.

## Test

`pytest tests/clients -k B892`.

## Cost

Two orders, a header between hosts and the file `usage-kept`, all at level 8. Before that, an owner bills what it has given a relay. A reading moves each count about five times in place of once, syncs one file on each host, and makes one entry of the log for each host. The time was not measured.

## What failed

Keeping the counts in the ledger was rejected: every reading would put megabytes through Raft.

At first the reader wrote one mark for each host, of its own counter. The model that tried to break that emptied a host's disk while both keepers were down, and 201 requests fell to 0. A viewer could also write a false mark. Now the ledger takes a host's mark only from that host.

Counts that are gone from all three disks are gone, and a reader that has not seen them reports less.

That fix at first ignored a host that could not write its mark. A reading now fails unless the ledger has each answering host's counts from some host.
