# B915: quota stayed used after a client left, or a move met a batch delete

## Found by

The models that tested the Redis protocol and files.

## How it showed

Keys that had expired, and objects that had been deleted, went on filling the quota.

## Cause

A runner that was dropped amid a long transaction told the sweeper nothing. A new owner looked for deleted files only once an hour.

## Fix

A dropped runner hands its work on, as one that times out does. Each generation frees deleted files when it begins.

## Test

`cargo test -p keelbox-resp a_new_generation_frees` covers the files. The dropped runner is a narrow race, and has no test.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.
