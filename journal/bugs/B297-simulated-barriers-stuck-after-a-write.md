# B297: In the simulator, a barrier after a write never passed

## Found by

The model that added the home folder, when it went to store a golden volume.

## How it showed

The step that fills that volume hung at its second barrier. By reading, the simulated programs' barriers hung too whenever a file had been written later than its date. Those
programs do not wait for a barrier, so their seeds passed, and judged less than they seemed to. `keelbox run` itself was not affected.

## Cause

After a write, a barrier first has the collector ask the kernel for the file's times. A simulated volume has no kernel and no collector.

## Fix

A volume that is not mounted starts its barrier at once.

## Test

`a_new_volume_holds_what_it_was_given`, in `checks/sim/tests/volumes.rs`, now runs that step every time. It had run only when a golden file was stored.

## Cost

None.
