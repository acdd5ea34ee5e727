# B884: a revocation got 404, and had revoked

## Found by

The model that reviewed the code.

## How it showed

An addition and a revocation of one label overlapped. They got 201 and 404, and the credential was gone.

## Cause

The answer came from the first read, and the order then tried again on a newer head.

## Fix

That of B812. The answer comes from the head just before the fence that settled the order.

## Test

`pytest tests/clients -k B884`.

## Cost

As for B812.

## What failed

Nothing else was tried.
