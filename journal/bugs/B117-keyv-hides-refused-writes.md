# B117: keyv, set up as the guide said, reported refused writes as stored

## Found by

The model that tested clients.

## How it showed

With the quota used up, `set` resolved to `true`.

## Cause

keyv swallows every error unless `throwOnErrors` is set. No reply can change that.

## Fix

The guide's recipe sets it. It also has express-session save before it answers. Django, django-redis and Flask-Session raise by default.

## Test

`tests/clients/test_applications.py` has each of them report a refused write.

## Cost

A program that gives keyv only a URL is still misled, as with any Redis server.

## What failed

Nothing.
