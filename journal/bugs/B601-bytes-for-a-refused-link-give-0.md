# B601: Bytes for a link that reached no program were dropped, with status 0

## How it showed

A program writes to a `--link` port, closes it and exits. Its run gave 0, with the bytes dropped, if the other run did not serve that port, or its program did not listen.
So it did if it had been paused for 14 s, in which the other run had given it up. These are what [B496](B496-bytes-for-a-lost-link-give-0.md) left.

## Cause

A run waited only until the other *run* had taken its bytes. And it heard the same packet from a peer that had given it up as from one that had ended in order.

## Fix

- A serving run sends a credit of 0 once it has connected to its program. A caller that has written waits for that, or any other answer. A lane that ends with none was refused.
- A run that ends in order first says that it refuses the rest. Any other forgotten channel counts as lost.
- Bytes that still wait for credit, or in the program's socket, count as not taken too.

No message is new, and a run of 0.6.0 takes both as it should. It sends neither, so a newer run that is in doubt about it gives 125.

All four pairs of the two releases were tried on a fleet of 0.6.0. Only one case differed: a newer caller of a 0.6.0 run, whose program reads and neither replies nor closes, waited 10 s and gave 125. The changelog has the order of upgrading that avoids it.

## Test

`test_bytes_for_a_link_that_reaches_no_program_give_125` in `tests/clients/test_run_early.py`, and `a_peer_that_has_given_us_up_strands_our_bytes_and_one_that_parts_refuses_them` in `crates/run`.
The third part of the fix has no test.
