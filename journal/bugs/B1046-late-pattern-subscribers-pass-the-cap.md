# B1046: late pattern subscribers took a new owner past `--memory`

## Found by

The model that tested the clients.

## How it showed

500 pattern subscribers followed a move a little late, and the new owner passed its cap.

## Cause

Each got a copy of every kept message's header, for which nobody was charged.

## Fix

The tenant's share pays for each copy. A subscriber whose copies find no room is closed.

## Test

`pytest tests/clients -k B1046`.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.
