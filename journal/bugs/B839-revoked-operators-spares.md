# B839: a revoked operator's spare bundles shut the real replicas out

## Found by

The model that read the known limits.

## How it showed

A revoked operator started two spare bundles. The real replicas exited 78, and every tenant was down.

## Cause

Nodes took any higher serial that the authority had signed.

## Fix

A later machine counts only with a warrant that a standing operator has signed. [The design](../warrants.md) has its own page.

Level 8 demanded that only once an operator was revoked, and spared the machines then in use, since those that 0.7.0 had put in place have no warrant. A copy of that very spare could run as its twin.
Level 9 always demands it, and `upgrade finish` changes nothing until each such replica has been given new files.

## Test

`pytest tests/clients -k B839`, and `cargo test -p keelbox-wire --test serials`.

## Cost

A replica that 0.7.0 replaced needs `ledger replace` once more, on the same machine and disk. A replaced replica signs once for each link, and its peers look at the roster at each read and write. That was not measured.

## What failed

See the design.

## Why a twin of an unwarranted machine cannot be told

The machine that 0.7.0 put in place has its bundle, its platform key and its disk. The revoked operator has the first two. A replica must rejoin on an empty disk with no operator, and it then holds exactly the twin's bytes. Its address is its host's word, and may change. So no peer can admit the one and refuse the other until the real machine has a new bundle, which is what `ledger replace` gives it.

A twin is a clone, which any replica's host can start.

## A second opinion

A reviewing model refuted the limit in part. The real machine could keep a fresh key from `EndSpares` on, and peers could refuse a twin with none while it answers. That design was not built. It needs a new decree and a key on each replica's disk, and a twin would still get in whenever the real machine is silent.

A third model looked for a smaller fix, and found none. Pinning the machine's address in `EndSpares` fails, since the twin can advertise the same. Having `init` add a warrant to the running machine's bundle is a replacement in all but name.

In the end the replacement was the fix. Only the wish to ask nothing of the operator had stood in its way, and an upgrade's finish is a place to ask.
