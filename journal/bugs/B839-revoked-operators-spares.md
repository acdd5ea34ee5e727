# B839: a revoked operator's spare bundles shut the real replicas out

## Found by

The model that read the known limits.

## How it showed

A revoked operator started two spare bundles. The real replicas exited 78, and every tenant was down.

## Cause

Nodes took any higher serial that the authority had signed.

## Fix

Once an operator is revoked, a later machine counts only with a warrant that a standing operator has signed. [The design](../warrants.md) has its own page.

It needs level 8. A replica that 0.7.0 replaced has no warrant, so a copy of that very spare can still run as its twin until it is replaced again.

## Test

`pytest tests/clients -k B839`, and `cargo test -p keelbox-wire --test serials`.

## Cost

One more decree at the first revocation of an operator. A replaced replica signs once for each link, and its peers look at the roster at each read and write. That was not measured.

## What failed

See the design.

## Why a twin of an unwarranted machine cannot be told

The machine that 0.7.0 put in place has its bundle, its platform key and its disk. The revoked operator has the first two. A replica must rejoin on an empty disk with no operator, and it then holds exactly the twin's bytes. Its address is its host's word, and may change. So no peer can admit the one and refuse the other until the real machine has a new bundle, which is what `ledger replace` gives it.

A twin is a clone, which any replica's host can start.

## A second opinion

A reviewing model refuted the limit in part. The real machine could keep a fresh key from `EndSpares` on, and peers could refuse a twin with none while it answers. So the rest is open, and its test is expected to fail. That design was not built. It needs a new decree and a key on each replica's disk, and a twin would still get in whenever the real machine is silent.

A third model looked for a smaller fix, and found none. Pinning the machine's address in `EndSpares` fails, since the twin can advertise the same. Having `init` add a warrant to the running machine's bundle is a replacement in all but name.
