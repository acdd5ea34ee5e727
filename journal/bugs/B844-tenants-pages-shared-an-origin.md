# B844: tenants' pages shared cookies and storage

## Found by

The model that tested the known caveats.

## How it showed

Two tenants' HTML came inline from one origin.

## Cause

Nothing told a browser to keep them apart.

## Fix

Every object has `Content-Security-Policy: sandbox`, which gives a page an origin of its own. Only plain audio, video and PDF types are spared, for the sake of their players.

## Test

`pytest tests/clients -k B844`, which fails on 0.7.0. It judges the headers. The isolation has not been tried in a browser.

## Cost

A page served from a bucket has no cookies or local storage, and its own requests have the origin `null`.
