# B3008: a clone copied the next customer of its source's name

## Found by

A model, testing the archive.

## How it showed

A clone waited for a host that hung. Its source was deleted, and another customer took the name. The clone's next try copied that one, and gave out a secret for the copy.

## Cause

Each try read the source by name. So did each try of a backup and an audit, a rekey's second fence, `rekey --exposed` and a fleet's recovery when it suspended a tenant.

## Fix

Each resolves the name once, and then names the head that it found. A host is still asked for a backup by name, so the first piece's head is compared.

## Test

`pytest tests/clients -k B3008`.
