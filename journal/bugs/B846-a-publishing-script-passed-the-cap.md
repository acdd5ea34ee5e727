# B846: a script that published in a loop passed `--memory`

## Found by

The model that tested the Redis port.

## How it showed

One transaction of scripts took a host far past its cap.

## Cause

`publish` held room as for a reply, and then forced the message's charge. A script gives its replies' room back after each call.

## Fix

`Room::charge_message` can fail, and the request then waits for room as any other does. A transaction publishes at most 64 MiB. [Forced charges](../forced-charges.md) goes through the others.

## Test

`pytest tests/clients -k B846`. Its host is killed if its peak memory passes `--memory`.

## Cost

A small `PUBLISH` can now get `TRYAGAIN` while its tenant's share is full. A message is copied once.
