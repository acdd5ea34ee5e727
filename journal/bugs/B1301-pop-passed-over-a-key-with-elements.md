# B1301: `BLPOP` passed over a key that had an element

## Found by

The model that tested the clients.

## How it showed

A worker waited on `high mid low`. Another client pushed to all three, and popped from the same three in that pipeline. It got `low`, though nobody took `mid`. Release 0.7.0 did the same.

## Cause

A line keeps an element for each client ahead in every one of its keys, though it takes from only one. The newcomer then went on to its next key.

## Fix

A pop that has passed over something waits for those ahead before it answers from a later key. It waits for as long as their line moves, and passes them once none has been answered for a second.
One attempt has a deadline, so after each second it takes its place in the line and makes another.

## Test

`pytest tests/clients -k B1301`.

## Cost

Such a pop waits for the turn of every client ahead that has an element to take. If its time-out ends meanwhile, it passes them a second later.

## What failed

B858's fix gave streams this rule. For lists it covered only the answer nil.

The first version waited behind any client ahead, but only for a second. The model that tried to break it put 3,800 relayed clients there, and the newcomer then took one of their elements. That model also got `WRONGTYPE` from a later key, which now waits too.

The next versions waited only behind clients that might leave an element: first those with other keys, and then also those in a move such as `BRPOPLPUSH high high`. But any client leaves its element if its host hangs,
as the model that tried to break the third fix found. Those distinctions are gone.
