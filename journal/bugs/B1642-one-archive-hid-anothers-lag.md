# B1642: one archive hid another's lag

## Found by

The model that tested the operator's tools.

## How it showed

One of two archives was full for 50 s. `status` said that the archive had every write.

## Cause

A host kept one mark for each tenant, from whichever archiver had the newest.

## Fix

It also keeps, for each running archiver that is behind on a tenant, since when that has made no headway. The lag is the longest of all.

## Test

`pytest tests/clients -k B1642`.

## Cost

That count begins at the round that failed, so it can be low by one interval. An archive whose archiver has ended does not count while another runs, since nothing tells that from an archive which has been given up.

## Still open

An archiver that cannot even read its archive tells the hosts nothing, so another still hides it. A test that is expected to fail shows that.
