# B3124: parallel pipelines silenced `keelbox connect`, and redis-py wrote twice

## Found by

A model, testing the archive. No release had it.

## How it showed

With no fault, each of many connections sent pipelines of 400 KB. A lone `INCR` beside them waited 0.9 s with 150, 8.8 s with 300 and 26 s with 600. Default redis-py gave up and sent again, and 5 to 9 of 900 `INCR`s counted twice.

## Cause

Since [B2420](B2420-unread-input-hides-a-close.md), each read that brought requests asked the kernel about every connection with unread input. That is quadratic, on the one thread that also sends the replies.

## Fix

While any connection is backed up, a read only books the next look, and holds its requests until that has ended. The look is a task behind all the connections that are ready, so they share it. It still begins after each read that relies on it.
With 600 connections the longest lone `INCR` then took 0.7 s, in a development build on a crowded machine, and none of 900 counted twice.

## Test

`connections_that_are_read_together_share_one_look`, in `crates/run/src/connect/door.rs`, counts the questions to the kernel.

## What was ruled out

One dump of all sockets for each read is still linear for each read, and walks the kernel's whole table.

## Cost

None while no connection is backed up. Otherwise a request waits for one round of the ready connections.
