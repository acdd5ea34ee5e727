# B1941: a backup of `authority.toml` from before a recovery issues files for the lost ledger

## Found by

The model that tested ledgers' ids.

## How it showed

A recovered fleet's folder had no `admin.toml`, as after the first operator is revoked, and the earlier backup of `authority.toml` was put in it. `init` wrote over every bundle and spare, and said to restart the nodes with them. They were all of the lost ledger.
`tenant auditor` succeeded too, with a credential of that ledger.

## Cause

The backup was compared only with a file named `admin.toml`.

## Fix

Where that is missing, it is compared with a node's bundle. A command that issues by the authority compares it with the command's own credential. Each refusal gives the two lines that mend the backup.

In a folder that holds nothing else, `init` cannot tell. It says which backup is needed, and a node with a wrong bundle exits and leaves its disk untouched.

## Test

`pytest tests/clients -k B1941`.

## Cost

None.
