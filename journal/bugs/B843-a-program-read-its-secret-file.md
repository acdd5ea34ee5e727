# B843: a program could read its `--secret-file`

## Found by

The model that tested the known caveats.

## How it showed

`cat` printed the secret.

## Cause

The sandbox shows the machine's files.

## Fix

The file's folder is shown through an overlay that takes the name out, so a replacement is hidden too. A scratch folder leaves the name out. Kubernetes gives each version a new path, so such a folder shows only its other files, as they were at the start.

## Test

`pytest tests/clients -k B843`, which fails on 0.7.0. Runs without root were not tried.

## Cost

One more overlay. A copy under another name is not hidden, and nor is a new file that is reached by replacing a folder or another link on its path.

## What failed

A mount on the file is the obvious way, but Linux detaches it when the file is replaced. Mounting again on a timer leaves a gap. Neither was built.
