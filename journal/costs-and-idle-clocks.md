# The budgets of a write measured the simulator's clocks

Two tests in `checks/sim/tests/costs.rs` and one in `trips.rs` failed when tenants got a key for each holder (boxes), which adds nothing to a write. A key is drawn from the same stream as every jitter, so only the schedule had changed.
On other seeds they failed without boxes.

An idle process of the simulator runs only every 10 ms, and its clock is behind when a packet wakes it. So it sometimes timed the path to a witness as shorter than it is. The pacer keeps the least delay that it has seen, took every true one for a queue, and left a gap of twice that.
How much too short the shortest sample was depended on the seed. Modelled paths already ran every process at every tick for this reason. `World::keep_time` now does the same for these tests.

| Replicas' syncs for a write, at 1,000 a second, on seeds 0 to 5 | |
|---|---|
| Before, with no boxes | 0.97, 1.31, 0.97, 1.06, 0.76, 1.04 |
| Before, with boxes | 1.06, 0.85, 1.23, 0.66, 0.91, 0.75 |
| With right clocks | 2.09 on all six, and on seed 0 with no boxes |

`trips.rs` then passed on all six seeds, unchanged.

So the product was right, and the budgets were not: with no queue, a host asks its witnesses about twice as often as they allowed. All are again a tenth above the costs, which now differ between seeds by 7% at most.

| For a write | The owner's syncs | Mirrors' syncs | Replicas' syncs | To replicas, and from them | Among hosts |
|---|---|---|---|---|---|
| At 1,000 a second | 0.16 to 0.113 | 0.3 to 0.225 | 1.0 to 2.3 | 0.52 to 1.15 | 0.63 to 0.53 |
| At 16,000 a second | 0.01 to 0.008 | 0.019 to 0.016 | 0.065 to 0.148 | 0.034 to 0.072 | 0.038 to 0.034 |

Any other simulated test that counts a host's questions, on a network with no modelled path, still has the false queue.
