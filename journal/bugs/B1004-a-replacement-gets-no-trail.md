# B1004: a replica that is replaced gets no trail

## Found by

The model that listed the manual's caveats.

## How it showed

After each replica has been emptied in turn, `audit` lists most anchors as `skipped`, and passes.

## Cause

The log keeps only about one anchor of a tenant each second. The rest are in the witnesses' trails, and a replica that catches up copies none of those.

## Fix

None: this is open, and copying trails was not tried. No write is lost, and the fences still prove every receipt.

## Test

`pytest tests/clients -k B1004`, which is expected to fail.
