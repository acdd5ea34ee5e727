# B1301: `BLPOP` passed over a key that had an element

## Found by

The model that tested the clients.

## How it showed

A worker waited on `high mid low`. Another client pushed to all three, and popped from the same three in that pipeline. It got `low`, though nobody took `mid`. Release 0.7.0 did the same.

## Cause

A line keeps an element for each client ahead in every one of its keys, though it takes from only one. The newcomer then went on to its next key.

## Fix

A pop that has passed over something waits for those ahead before it answers from a later key.

## Test

`pytest tests/clients -k B1301`.

## Cost

Such a pop waits for their turn, which is at most a second.

## What is left

A client ahead that waits for one key is still taken to remove its element. If its host hangs it never does, and `BLPOP high low` has answered from `low`. The element stays for the next pop. The model that tried to break the third fix found that.
`test_a_late_client_passes_over_no_element_that_a_hung_one_leaves` is expected to fail.

Waiting behind every client, for as long as their line moved, mended that. It was undone before any release, since the pop also waited for elements that were pushed after it came.
The model that tested the fixes kept 60 workers busy on `high`, and `BLPOP high low` then took 1 element of `low` in 4 s, where it had taken 340. That needs no fault.

Not tried: waiting only for the elements that were there when the pop came.

## What failed

B858's fix gave streams this rule. For lists it covered only the answer nil.

The first version waited behind any client ahead. The model that tried to break it put 3,800 relayed clients there, and after its second of waiting the newcomer took one of their elements. It now waits only if somebody ahead has other keys to choose from. So long a line of such clients can still be passed, as under B858. That model also got `WRONGTYPE` from a later key, which now waits too.

That left out clients in `BRPOPLPUSH high high`, as the model that tried to break the last fix found. They have one key, and still leave its element. So does a move to a key of the wrong type, and a move to another of the newcomer's keys hides the element from it. Every waiting move now counts as a client that may leave something.
