# B185: a second `AUTH` got `FENCED` in a move

## Found by

It was a lead in the list of known bugs. The model that tested the clients a third time showed it.

## How it showed

A connection at the owner that logged in again during a move got `FENCED`, in nine moves of nine. 0.4.0 does the same.

## Cause

A login passed its error on, where other commands follow the tenant once their session has ended.

## Fix

It follows too.

## Test

`test_a_second_login_follows_a_move`, in `tests/clients/test_relays_oddities.py`.

## Cost

None.

## What failed

Nothing.
