# B845: a creation with a long secret aborted every host

## Found by

The model that reviewed the code.

## How it showed

A provisioner sent a secret of 15,900 bytes. A fence or two later, each host that signed for that tenant aborted, and again after a restart.

## Cause

Only `AddCredential` checked its secret. Stamping a fence parsed it again with `expect`, and a record has at most 16 KiB. A reinstatement makes its fence from received values too, and met the same `expect`.

## Fix

Creations and recoveries check the secret. Stamping parses nothing, so it cannot fail. A fence that no node could parse is refused before it is sent, whatever made it so. A chain that already has such a secret can be rotated, and a deletion replaces the secret to make room.

## Test

`pytest tests/clients -k B845`. No test covers a chain that an earlier release has spoilt.

## Cost

One parse for each fence, in place of up to two. No byte changes.

## What failed

A check as `Secret` is decoded was rejected: the same type holds what users type, and a wrong one must get an answer.
