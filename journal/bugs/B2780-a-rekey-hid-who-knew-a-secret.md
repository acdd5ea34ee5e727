# B2780: after a rekey, `host revoke` left out tenants whose secrets the host knew

## Found by

Reading what a rekey does to a fence's readers, and then running it on a `keelbox dev` fleet.

## How it showed

The guide says to revoke a stolen host, and then to replace the secrets of the tenants that the command lists. It listed nothing in these cases, though the secret that the host had known still logged in:

- A tenant had left the host, and had been rekeyed since. Revoking another host is enough for that rekey. It showed in 2 runs of 2, and not without the rekey.
- A tenant of 0.8.0 had been rekeyed, and the host had never held it. Its secret is still sealed under the fleet's key, in its newest fence.

No release had it.

## Cause

The command read only the newest fence's readers. A rekey starts that list afresh, and leaves the secrets as they are.

## Fix

For a rekeyed tenant, the command reads its fences back for as long as they have one of its present secrets. It lists the tenant if the host could open any of those.
It also does if they have expired or are lost, or if one is a reinstatement, whose secrets may come from lost fences.

Keeping the past readers in the fence would have saved that reading. But it needs a bound on them, and a way to clear them when the last old secret is replaced.

## Test

`a_host_that_a_rekey_has_shut_out_knows_a_tenant_until_its_secret_is_replaced`, among the simulator's stories.
