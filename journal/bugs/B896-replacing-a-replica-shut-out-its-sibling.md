# B896: replacing a replica shut out a healthy machine of the same name

## Found by

The model that tested the ledger.

## How it showed

In a spread ledger, `ledger-0` was replaced. `ledger-3`, which runs group 1 in its name, exited 78 at its next restart or pause.

## Cause

After a failed call, a node tries the address that the group was taken from. It noted that machine's serial for the group as soon as TLS was up, though the machine then refused the service.

## Fix

A dialler notes a serial for a group only once the peer has accepted that group's service. A machine that is shut out already needs `ledger replace`.

## Test

`cargo test -p keelbox-wire --test serials`.

## Cost

A dialler now sends its greeting to an earlier machine before it hangs up.

## What failed

Nothing.
