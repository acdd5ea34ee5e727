# B3611: a client of `keelbox connect` stayed with a replaced owner

## Found by

A model, testing the archive.

## How it showed

An owner was cut off from the fleet, but not from `keelbox connect`, and a mirror took over. A client that wrote every 50 ms got `TRYAGAIN` for up to 46 s, though `connect` had found the successor in 0.2 s. Nothing was lost.

## Cause

The spur to a replaced owner was cut only after 200 ms of silence, so that its last answers could come. Its refusals counted as answers.

## Fix

It is cut once requests have failed in ten tenths of a second.

At first it got one second, whatever it said. That also cut a spur that was still delivering a subscriber's backlog after a planned move, if the scout had found the new owner first (B3632, found by a model that tested this fix; 4 of 4 runs at 4 Mbit/s).

## Test

`pytest tests/clients -k B3611`.

## What is left

The refusals of that second still reach the client. Each is true.
