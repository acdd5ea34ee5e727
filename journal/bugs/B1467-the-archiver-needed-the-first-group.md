# B1467: the archiver needed the first group to hear every host

## Found by

The model that tested the operator's tools.

## How it showed

With the first group down, no tenant of any group got a point. With one link broken, between a host and that group's leader, the host's tenants got none, and nothing was logged.

## Cause

An archiver asked only the hosts that this one leader had just heard.

## Fix

From level 8 on, it asks the other groups about each host that the first one misses. It knows those from the leader's list, its own file and its last round.

## Test

`pytest tests/clients -k B1467`.

## Cost

While a group is down, a round can take 3 s longer. An archiver that starts during the first group's outage misses hosts that its file lacks.
