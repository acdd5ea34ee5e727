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
3. They have 2.5 s, which is as long as a request waits for an owner. **This is open** for a longer transaction: the next generation cannot begin before that ends.

## Test

`pytest tests/clients -k B919`. The tests of the first two fail without the fix. That of the third does not force the race: with transactions of several lengths, it failed in one trial of five at 1 s, and in none at 2.5 s. It is marked as open.

## Cost

If the host that ended the connection then hangs, the run loses up to 3 s there. Not measured.
