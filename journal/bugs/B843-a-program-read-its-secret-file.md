# B843: a program could read its `--secret-file`

## Found by

The model that tested the known caveats.

## How it showed

`cat` printed the secret.

## Cause

The sandbox shows the machine's files.

## Fix

The overlays that lead to the file, from its folder of `/` down, have a layer that takes its name out. So it stays hidden when it or any folder above it is replaced. A scratch folder leaves the name out. A link on its path can be pointed at a version with any name, so the folder into which it leads keeps the entries that it had at the start, unless that may hold the program (B1127).

## Test

`pytest tests/clients -k B843`, which fails on 0.7.0. The tests of a version in a new place, or among the program's files, are expected to fail.

## Cost

That whole folder of `/` is behind an overlay even where Landlock would allow a bind, so locks there exclude nobody outside. A new version among other files is not hidden. In a new release, it can be read even by the flag's own path. A copy under another name is not hidden, nor a version in another folder or directly in a scratch folder, nor one whose folder of versions has itself been replaced.

## What failed

A mount on the file is the obvious way, but Linux detaches it when the file is replaced. Mounting again on a timer leaves a gap. Neither was built.

The first fix mounted on the file's own folder, and knew only Kubernetes's simplest layout. The model that tested the clients read the next secret through a new folder and through three kinds of link.
