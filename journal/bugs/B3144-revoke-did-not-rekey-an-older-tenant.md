# B3144: `host revoke` did not rekey a tenant from before the keys for holders

## Found by

A model, testing the archive. No release had it.

## How it showed

A tenant that 0.9.0 had made kept its key after its owner was revoked, though every host had a new bundle and the command said that owners change the keys.

## Cause

The owner and the command each had a rule for which tenants are exposed. The owner's skipped those that every host can open.

## Fix

Both call `Boxes::expose`.

## Test

`a_tenant_without_boxes_gets_them_once_any_host_is_revoked`, in the simulator.

## Cost

A fleet that has ever revoked a host rewrites its older tenants in the background, once their holders have new bundles.
