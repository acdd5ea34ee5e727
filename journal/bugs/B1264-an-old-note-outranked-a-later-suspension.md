# B1264: an old note outranked a later suspension in the archive

## Found by

The model that tested the operator's tools.

## How it showed

A suspended tenant was resumed while its host was down, and a round noted that. It was suspended again with no write in between, and a recovery brought it back unsuspended.

## Cause

Only a later point overrides a note, and the tenant was back at its last point's mark, so it got none.

## Fix

Before an archiver leaves a note, it voids the tenant's mark in the index. The tenant then gets a point as soon as it is served.

## Test

`pytest tests/clients -k B1264`.

## Cost

One commit and one point for each note.

## What failed

Looking for notes of each served tenant lost by reasoning: it takes a listing for each, and an archiver that has just started does not know which have changed.
