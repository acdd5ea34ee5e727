# B1441: a listing kept an entry's old type

## Found by

The model that tested the clients.

## How it showed

Beside `--secret-file`, a link was replaced by a file, as `sed -i` does, or the reverse. `find -type f` and `glob` then missed it for as long as the program ran.

## Cause

A listing gives the type of the stand-in that an entry is mounted on. A replacement changed only the mount.

## Fix

An entry whose type has changed gets a new stand-in, which is exchanged with the old one: `crates/run/src/sandbox/listed.rs`.

## Test

`pytest tests/clients -k B1441`.

## Cost

None is known.

## What failed

A plain rename over the old stand-in was weighed. By reading, Linux detaches its mount first, so the program could meet an empty file.
