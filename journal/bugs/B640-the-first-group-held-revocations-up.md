# B640: with the first group down, a healthy group's secrets could not be taken back

## Found by

A model's review of suspension and credentials.

## How it showed

The tenant took writes, and `set-quota` worked. But `tenant suspend` and `tenant credential revoke` failed, so a leaked secret kept working.
`rotate-secret` ended the old secret and then gave up without the new one, which locked the tenant out until the first group was back.

## Cause

Three steps asked the first group, though the tenant's own would do:

- The command's check of the fleet's level.
- Its choice of a host to unseal the new secret. Earlier releases have that step too.
- That host's check that the operator is not revoked.

## Fix

The command goes by the level that came with the head, and asks the owner for the secret before any other host. A host reads the roster from the tenant's group for every order that carries a head.
Every group has a revocation by the time that `admin revoke` exits.

A change that the owner cannot make itself still needs the first group, to find another host.

## Test

`test_a_healthy_groups_secrets_can_be_taken_back_while_the_first_group_is_down` in `tests/clients/test_ledger_outages.py`.
