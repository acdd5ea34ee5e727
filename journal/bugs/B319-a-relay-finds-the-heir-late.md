# B319: a relay could reach a crowded host's heir after most idle tenants had been taken

## Found by

`a_tenant_whose_client_waits_is_taken_over_before_the_idle_ones`, on the commits from `c4c0d1b5` to `8ff4ca9d`. It wants the client to have its route before 200 of 400 idle tenants are taken over, and 265 were.

## Cause

Idle tenants' takeovers began at the same moment as the wanted ones', and the simulator holds one packet in 500 for up to 120 ms. Three seeds were traced:

- In 28 and 69, the heir had not heard of the client when it found the owner lost. It began its idle tenants all at once, with the wanted one last.
- In 2, the wanted tenant was fenced first. Then a packet of the relay's dial to the heir took 83 ms, in which the idle ones went on.

## Fix

A crowded host leaves idle tenants for 250 ms after it finds their owner lost. One that gets a client meanwhile is taken at once.

| Design | Seeds that fail | Taken before the client has its route |
|---|---|---|
| No head start | 4 of 100 | A median of 71, and up to 276 |
| A head start only on a host that is due to take a wanted tenant | 5 of 100 | Up to 276 |
| A head start on every heir | 0 of 150 | At most 1 |

The second does nothing when word of the client is late. It also puts the heirs out of step, and in two seeds they ended with unequal shares.

The fix costs idle tenants those 250 ms. It does not make a slow packet quicker: over 100 seeds the test reached its count only 8 ms sooner on average. The simulator charges nothing for processor time,
which is what idle takeovers take from a real client, and that gain was not measured.

## A wrong turn

A window for idle tenants that widens slowly was built, and dropped because seed 2 showed both heirs hearing of the client in time. That held only for that seed.

## Test

The same test, unchanged. The table comes from changing the seed in its `start`.
