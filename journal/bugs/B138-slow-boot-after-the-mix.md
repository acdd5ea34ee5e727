# B138: hosts can take 11 s to serve again after a kill

## Found by

The model that measured [what the fixes cost](../cost-of-0.5.0.md).

## How it showed

`scripts/bench mix` ends by killing and restarting its hosts. That boot took 11.4, 11.3 and 0.33 s, where 0.4.0 took 0.31 to 0.43. After `peak` it took 0.3 s every time. No answer was wrong.

## Cause

The tenants were served all along: the mirrors had taken them 0.4 s after the kill, and gave them back once the host had been well for 10 s. The benchmark waits for that.

They took them because the new process opened its port 80 to 120 ms after its start, where 0.4.0 took about 10, and mirrors wait 60. The check of the disk had come to make a store before it
looked at the label. A store draws random bytes, and a process's first ones took about 90 ms of processor time.

## Fix

The label is looked at first, as it was in 0.4.0.

## Test

`a_host_on_its_own_disk_listens_before_it_draws_randomness` in `crates/keelbox/tests/start.rs`.

## Cost

None.

## What failed

The load was suspected at first, and plays no part: 0.4.0 also takes 11.7 s if it is started 0.2 s late.
