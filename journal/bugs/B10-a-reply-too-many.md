# B10: a write got `FENCED` and ran, and each later reply came one late

## Found by

The hostile host.

## How it showed

In 3 runs of 18. `6d28c10` fixed a cause that had been found by reading, and no real fleet had shown it.

## Cause

Confirmed. On a fleet built from 0.4.0 without that commit, a proxy held the owner's reply to a login until the tenant had moved. The client's `INCR`
then got the owner's last word, and its `ECHO` got `1`, in 3 runs of 3. With the commit, 0 of 3.

## Fix

`6d28c10` is right: what follows the login's replies belongs to the relay. The rewritten relay keeps those bytes as its first input
(`resp/src/relay/search.rs`).

## Test

`tests/clients/test_pipelines_moved.py`, and the unit test beside the code.

## Cost

None.

## What failed

Nothing. Earlier tries had relied on chance to join the two replies.
