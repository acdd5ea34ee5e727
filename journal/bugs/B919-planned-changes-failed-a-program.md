# B919: planned changes failed a program

## Found by

The model that tested programs.

## How it showed

1. A move or a new quota ended a read-only run on a clone's volume.
2. A new quota failed requests to `--records` if the run's next address was silent.
3. A move behind another client's long transaction gave a program `UNKNOWN`.

## Cause

1. A volume with no holder had its state named by the generation.
2. The run left an address that worked, and waited 3 s at the next. Its port waits 2.5 s.
3. Lanes had 1 s for their last answers.

## Fix

1. The state is named by the time of the restore.
2. A run tries the address that has just worked once more. If it has others, a handshake gets a third of its patience.
3. They have 2.5 s, which is as long as a request waits for an owner. And a planned change lets a long transaction end before it takes any client's owner away (`prepare_to_drain`). So requests wait behind it for their usual 4 s, as they would with no change.

## Test

`pytest tests/clients -k B919`. The tests of the first two fail without the fix. For the third, `a_drain_waits_for_a_long_transaction_and_no_neighbour_does` holds a transaction open, and checks that the tenant is served meanwhile.
It replaces a test with a real program, whose verdict went by the machine's speed: behind a transaction of over 4.4 s, a program's write gets `UNKNOWN` with no move at all.

## Cost

If the host that ended the connection then hangs, the run loses up to 3 s there. Not measured.

A planned change can come 4 s later, and one long transaction more, if such transactions keep coming.

## What is left

A long transaction that begins in a drain's last moments, or that meets a host's stop, still leaves the other clients with no owner until it ends. A program's request then fails after 2.5 s in place of 4.
Holding new long transactions back was considered. A lane that had one would then not end, and would stall every move for 2.5 s.
`a_host_that_is_leaving_serves_a_tenant_until_its_long_transaction_has_ended` is expected to fail.
