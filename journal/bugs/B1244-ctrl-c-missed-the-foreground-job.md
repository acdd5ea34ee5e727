# B1244: Ctrl-C missed the foreground job of a redirected run

## Found by

The model that tested the clients.

## How it showed

In `keelbox run -- bash >log`, Ctrl-C did not stop the shell's command. A program in raw mode got SIGINT in place of the key.

## Cause

The real terminal keeps its signals for the rest of a pipeline, and the run passed them to the command's own group.

## Fix

SIGINT, SIGQUIT and SIGTSTP go to the foreground group of the command's terminal, if it has one. While the command has turned those keys off, so has the real terminal.

## Test

`pytest tests/clients -k B1244`.

## Cost

While the command has those keys off, they do not reach the rest of its pipeline either. It was not timed.

## What failed

The first fix left Ctrl-Z out, as the model that reviewed the fixes found.
