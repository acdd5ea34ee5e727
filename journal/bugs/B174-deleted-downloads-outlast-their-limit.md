# B174: after a fence, downloads of deleted objects hold disk without limit

## Found by

The model that read the fix of [B71](B71-a-change-of-mirrors-voids-uploads.md).

## How it showed

Eight times, an object of 100 MiB was stored, read slowly, and deleted after a new quota had made a fence. With a quota of 128 MiB and no objects left, removed files held over 690 MiB.
`du` does not show them. 0.4.0 cuts the downloads.

## Cause

A download or an upload keeps its files open when its generation ends, and the next generation did not count those.

## Fix

The host counts such bytes for each tenant (`region/src/store/outlasting.rs`), for as long as their segments are held. Each generation adds them to its own.

- After a boot, or when its tenant has come back, a download looks its object up again. If that is unchanged, it goes on in the new generation and lets the old files go.
  Otherwise its segments count as deleted.
- An upload's segments count from the end of their generation. The copies that it needs at its end have as much room again, and no more.

## Test

Six in `tests/clients/test_s3_generations.py`. One is seeded, with boots and moves.

## Cost

One read for each download and boot.
Files that no transfer holds any more stay for about 10 s into the next generation, as all strays do.

## What failed

The first test let only one download of 48 MiB end whole. But each had sent 7 MiB already, so two took 82 MiB of the 85 allowed. It now has objects of 60 MiB, and measures the disk too.

The fix at first counted a segment once for each generation that held it, and so cut downloads that were within the limit. The model that read the change found that.

Counting the copies like any upload would have failed every upload of over half the quota that met a boot.
An object's id and revision do not show that it is unchanged, since a restore lets them name other bytes. So the extents' digests are compared too.
