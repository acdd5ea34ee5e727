# B103: before Linux 6.15 a vanished peer lasted 2 minutes

## Found by

An earlier check by a model, with bare sockets.

## How it showed

An idle connection whose peer had gone stayed for 2 minutes, where 30 s is promised.

## Cause

Those kernels got `TCP_USER_TIMEOUT`, which overrides the count of keep-alive probes.

## Fix

It went with [B17](B17-pause-cuts-a-download.md). Every kernel now takes the same path.

## Test

`tests/clients/test_connections_paused.py` drops the packets of an idle client and of one with a reply on its way. It passes on 0.4.0 too on this
kernel, 7.3. No older kernel was tried.

## Cost

See B17.

## What failed

Nothing.
