# B692: newcomers closed the API's connections that awaited their first reply

## Found by

The model that tested credentials, browsers and the API.

## How it showed

Callers with a good token were waiting for the fleet. 512 idle connections arrived, and the callers got a close in place of their replies. A reply can hold a secret that is given only once.

## Cause

A connection counted as a stranger's until its first operation had succeeded, and the oldest strangers make room for new ones.

## Fix

It stops being a stranger's as its first operation begins. If its token proves to be revoked, [B693's fix](B693-a-revoked-caller-kept-its-connections.md) closes it.

## Test

`test_newcomers_do_not_close_a_connection_whose_first_request_is_under_way`, in `tests/clients/test_api_limits.py`.

## Cost

None.

## What failed

Nothing.
