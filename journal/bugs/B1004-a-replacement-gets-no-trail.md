# B1004: a replica that is replaced gets no trail

## Found by

The model that listed the manual's caveats.

## How it showed

After each replica has been emptied in turn, `audit` lists most anchors as `skipped`, and passes.

## Cause

The log keeps only about one anchor of a tenant each second. The rest are in the witnesses' trails, and a replica that catches up copies none of those.

## Fix

From level 9 on, a replica whose disk was lost copies its peers' trails, and `can-stop` objects until it has. An empty file, `lacks-trail`, keeps that debt through restarts.

| Choice | Why |
|---|---|
| Copies are kept and read apart from the replica's own trail | `audit` calls an anchor lost if a majority witnessed it and the chain lacks it. One unpublished anchor on one trail would be on two after a copy, and so a false alarm |
| A copy is a peer's very file, named by its hash | Merging the anchors into new files would double the trail at each replacement in a row |
| The peer reads a whole part into memory, and sends pieces of that | Its newest anchors are in no file yet, and a file is renamed when it is dated. One path serves all three |
| It stops short of the disk's reserve | A replica that its copies had made full would witness nothing |

## Test

`pytest tests/clients -k B1004`, and `cargo test -p keelbox-ledger emptied_in_turn`, which empties each replica twice and cuts its power as it copies.

## Cost

For an hour, a replacement in a group of three keeps up to twice the usual trail. A peer holds one part, of at most about 32 MiB, in memory while it is fetched. Neither was measured at full load.
Under four tenants' steady writes, each of three real replicas was emptied twice in a row. Each had its copies 0.6 to 1.1 s after its start, and `audit` then found all 10,970 anchors.

A disk that is put back to an older copy is not known to have lost anything, and copies nothing.
