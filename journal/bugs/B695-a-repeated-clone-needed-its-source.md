# B695: a repeated clone failed once its source was deleted

## Found by

The model that tested credentials, browsers and the API.

## How it showed

A tenant was cloned with an idempotency key, and then deleted. The same request, sent again, got `no_such_tenant`, though its clone existed.

## Cause

A request is known by a digest that includes the source's identity, and the command read that only from a living tenant.

## Fix

If the clone's name is in use, the source's tombstone will do. The command and the API share that rule.

## Test

`test_a_repeated_clone_is_found_after_its_source_is_deleted`, in `tests/clients/test_api.py`.

## Cost

None. Once the name of the source has been used again, the repeat counts as another request, and gets `already_exists`.

## What failed

Nothing.
