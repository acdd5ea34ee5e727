# B298: The memory of `keelbox run` grew with the files in the kernel's cache

## Found by

A model that reviewed 0.5.0.

## How it showed

At two million files, `keelbox run` took 186 MiB. The manual states 96 MiB for names and inodes.

## Cause

A hash map counted the kernel's references to each inode. Two million entries take 68 MiB there, and half as much again while the map grows.

## Fix

The counts are written in binary, with a Roaring bitmap for each digit. Numbers that lie close take a bit each, and scattered ones two bytes.

A program made 2,000 folders of 1,000 empty files, and `RssAnon` was read as it went:

| Files | 200,000 | 400,000 | 800,000 | 1,400,000 | 2,000,000 |
|---|---|---|---|---|---|
| MiB | 103 | 114 | 123 | 123 | 122 |

The 27 MiB over the cache's 96 do not grow, and were not traced.

## Test

`it_counts_as_plain_numbers_do` and `two_million_inodes_take_under_a_mebibyte`, in `crates/run/src/volume/tree/references.rs`.

## Cost

A lookup or a forget searches one set for each digit.

## What failed

These were weighed, and not built:

| Way out | Why not |
|---|---|
| Charge the map to the cache | Past a few million files no cache is left, and the map still grows |
| One set, and a map for counts over one | After `cp -al`, every count is two |
| Make the kernel forget inodes | That can wait for a lock which a call to us holds |
