# B1220: two of the simulator's stories failed on some schedules

## Found by

The tests, after unrelated changes had shifted their schedules.

## A killed host's replacement

`a_killed_host_is_replaced_without_waiting_for_a_timeout` allows 400 ms. It was played from 31 first seeds, three seeds each. Seeds 10, 22 and 64 took 444, 411 and 427 ms.

The simulator holds one packet in 500 back for up to 120 ms, and one disk job in 200 for up to 150 ms. The story itself waits 50 ms before each look.

| Seed | What the trace shows |
|---|---|
| 10 | The dead host's reset reached the heir 73 ms late, and three more packets straggled |
| 22 | Both takeovers were done in 175 ms. A packet from the one mirror then took 116 ms, during the first write |
| 64 | One takeover took 205 ms, and the other 58. No packet explains that. A slow disk job would, but those are not traced |

In all three, the takeovers began within 175 ms of the kill, so no time-out was waited for. No fault of the product was found, and the test is unchanged. So it can still fail when its schedules shift.

## A slow link

`a_link_of_half_a_megabyte_a_second_carries_only_bytes_that_are_stored` passes on seeds 1 to 32. Its failure on `cb9d3fea` was not traced.
