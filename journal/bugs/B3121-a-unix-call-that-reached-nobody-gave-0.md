# B3121: A call through a Unix socket that reached nobody gave status 0

## Found by

A model, testing clients.

## How it showed

A program in an image sent an order to a socket whose server was down, and read an orderly end.

## Cause

The run left it to a reset to tell the program, and a Unix socket has none.

## Fix

A program on a Unix socket counts as never told. Any of its bytes that the server has not read give 125, for the run and for its jobs.

## Test

`pytest tests/clients -k B3121`.

## Cost

A program that notices, and tries again with success, still gets 125 at its end.
