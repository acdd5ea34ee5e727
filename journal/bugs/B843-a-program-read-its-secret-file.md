# B843: a program could read its `--secret-file`

## Found by

The model that tested the known caveats.

## How it showed

`cat` printed the secret.

## Cause

The sandbox shows the machine's files.

## Fix

The overlays that lead to the file, from its folder of `/` down, have a layer that takes its name out. So it stays hidden when it or any folder above it is replaced. A scratch folder leaves the name out. A link on its path can be pointed at a version with any name, so the folder into which each link leads keeps the entries that it had at the start.

## Test

`pytest tests/clients -k B843`, which fails on 0.7.0. The test of a version in a new place is expected to fail.

## Cost

That whole folder of `/` is behind an overlay even where Landlock would allow a bind, so locks there exclude nobody outside. A secret that is reached through a link to the present release hides later releases. A copy under another name is not hidden, nor a version in another folder or directly in a scratch folder, nor one whose folder of versions has itself been replaced.

## What failed

A mount on the file is the obvious way, but Linux detaches it when the file is replaced. Mounting again on a timer leaves a gap. Neither was built.

The first fix mounted on the file's own folder, and knew only Kubernetes's simplest layout. The model that tested the clients read the next secret through a new folder and through three kinds of link.
