# B740: an archive's printed location could name another prefix

## Found by

The fuzzer `locations`, in its first run.

## Cause

`s3://bucket/a /` has a prefix that ends in a space. It was printed without the last slash, and what is typed is trimmed. So the printed text, when pasted, meant the prefix `a`.

## Fix

Such a prefix is printed with its slash.

## Test

`a_location_means_what_was_typed_or_is_refused`, in `crates/archive/src/location.rs`.
