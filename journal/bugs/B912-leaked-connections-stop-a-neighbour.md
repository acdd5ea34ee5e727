# B912: leaked connections stopped a neighbour's writes

## Found by

The model that stressed the hosts.

## How it showed

With a limit of 256 descriptors, one tenant's connections took them all. A neighbour then took no writes, in 3 of 7 runs.

## Cause

Connections were bounded only by memory, so nothing was left for a new segment or link.

## Fix

Clients' sockets are counted, and kept under the limit by a reserve. Within that, a tenant may have three times as many as it leaves to the others. See crates/shares/src/sockets.rs.

## Test

`pytest tests/clients -k B912`, which fails on 0.7.0. It counts the free descriptors, so it need not wait for the race.

## Cost

Under a limit of 20,000, one tenant gets about 13,000 connections. Each accept and login reads the limit, which is one system call.

## What failed

Refusing a socket by its descriptor's number was rejected on reading. It keeps the reserve, but lets one tenant shut the others out.
