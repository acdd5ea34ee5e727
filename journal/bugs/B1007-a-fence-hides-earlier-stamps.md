# B1007: a fence that was made while the holders were down hid their stamps

## Found by

The model that tried to break the fix of B801.

## How it showed

With one copy, the ledger went back across a power cut. `tenant set-quota` ran before the owner had started. The owner then served the old version. A takeover by a mirror that had missed the writes did the same.

## Cause

A fence needs no holder to answer. Stamps were read only before a fence, and only those of the head's generation or later ones. A mirror that returned read none.

## Fix

Every host reads the last commit of each segment when it starts, and when it finds that a group has gone back. It removes nothing from a folder before that.
If a fence has cut a commit off whose stamp names something that the ledger lacks, the host [presumes a lost head](../stamps.md#commits-that-a-fence-has-cut-off). A stamp now names its generation's fence and last slot too.

## Test

`pytest tests/clients -k B1007`, and the flaw `FenceHidesStamps` in the model of forcing.

## Cost

About 8 bytes in each commit. After a start, a few small reads of each segment, and up to one read of the ledger for each tenant and each segment of commits. The restart of a crowded host was not timed.

If the ledger goes back to between a takeover and the fenced owner's last commit, the tenant is refused though it has lost nothing.

## What failed

Making every change wait for a holder was dropped on paper, since no secret could then be revoked while a tenant's hosts are down.

At first a host made the chain unchecked though another remembered the lost head. A random story of rewinds showed that this can come between `reinstate`'s survey and its fence, which then failed.
A host now asks the others first, and the command asks again.
