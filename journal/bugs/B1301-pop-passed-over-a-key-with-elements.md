# B1301: `BLPOP` passed over a key that had an element

## Found by

The model that tested the clients.

## How it showed

A worker waited on `high mid low`. Another client pushed to all three, and popped from the same three in that pipeline. It got `low`, though nobody took `mid`. Release 0.7.0 did the same.

## Cause

A line keeps an element for each client ahead in every one of its keys, though it takes from only one. The newcomer then went on to its next key.

## Fix

A pop that a later key would answer takes from the first key that has an element, ahead of those who wait for it, as `LPOP` may. Any other pop waits its turn.
So no answer rests on what another client is expected to do.

## Test

`pytest tests/clients -k B1301`.

## Cost

Such a pop can pass a client that waits, which Valkey does not allow.

It adds no wait. 60 workers were kept busy on `high`, with 10 ms to the ledger, while one client repeated `BLPOP high low`. In three spans of 4 s it took 213 to 217 elements on 0.8.0, all of `low`.
It now took 247 to 253, of which 143 to 157 were of `low`. The workers took about 1,850 and 2,040. The machine was busy, so only the absence of starvation counts.

## What failed

B858's fix gave streams this rule. For lists it covered only the answer nil.

The first version waited behind any client ahead. The model that tried to break it put 3,800 relayed clients there, and after its second of waiting the newcomer took one of their elements. It then waited only if somebody ahead has other keys to choose from. That model also got `WRONGTYPE` from a later key, which then waited too.

That left out clients in `BRPOPLPUSH high high`, as the model that tried to break the last fix found. They have one key, and still leave its element. So does a move to a key of the wrong type, and a move to another of the newcomer's keys hides the element from it. Every waiting move then counted as a client that may leave something.

All those fixes had the pop wait for some of the clients ahead, and took the rest to remove their elements. One whose host hung never did, and `BLPOP high low` had then answered from `low`.

Waiting behind every client, for as long as their line moved, mended that. It was undone before any release, since the pop also waited for elements that were pushed after it came.
Under the load above, `BLPOP high low` then took 1 element of `low` in 4 s, where it had taken 340.
