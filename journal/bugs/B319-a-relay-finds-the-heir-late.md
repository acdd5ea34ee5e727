# B319: a relay can reach a crowded host's heir late

## Found by

`a_tenant_whose_client_waits_is_taken_over_before_the_idle_ones`, on the commits from `c4c0d1b5` to `8ff4ca9d`. It wants the client to have its route before 200 of 400 idle tenants are taken over, and 265 were.

## What is known

It depends on the schedule. The test passes again since `0a1a593f`, which changed nothing of failovers. Of twelve seeds, one gave 237, and the rest 37 to 97.

In that one, the wanted tenant's takeover did begin first. Its relay had a route only about 140 ms later, which was some six round trips to the ledger. Which of the fence, the relay's readings of the head and its dial took them is not traced.
It costs only that time.

## A wrong guess

The window for idle tenants is 256 until a client is heard of, so those might have been ahead of it. The trace showed that both heirs heard of the client before they took anything. A window that widens slowly was built, and not kept.
