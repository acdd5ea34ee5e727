# B1924: a witness's frame could outlast the rows that it relied on

## Found by

The model that tested the witness's [lanes](../witness-lanes.md), by reading. Release 0.8.0 has the same rule.

## How it showed

It was not seen on a fleet. One append carries the rows that Raft has yet to take into the new lap. A power cut loses that append, and keeps a later one. Damage to the old lap then went unnoticed, though only that lap had those rows.

## Cause

A frame stops naming the lap before once the append that carries its rows has begun, and not once that is durable.

## Fix

No append begins behind a start's first. Within a start, the same wait was the first fix. [B1925](B1925-a-row-left-its-lap-with-a-torn-append.md)'s has replaced it.

## Test

`no_append_begins_behind_one_that_carries_rows_and_its_failure_removes_no_old_file` in the ledger's store.

## Cost

One append is not overlapped at each start.

## What was rejected

Naming the old lap until the carrier is durable. The newest whole frame could then name a lap that a later, torn one has begun to write over, and a plain power cut would pass for damage. That rejection was wrong: the next lap need only wait a little longer.
