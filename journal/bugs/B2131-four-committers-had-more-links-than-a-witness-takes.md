# B2131: four committers could have more links than a witness takes

## Found by

The model that tested [the path to the witnesses](../path-to-the-witnesses.md), by reading. It was not shown on real processes. No release had it.

## Cause

Under loss each committer opens up to 32 links to a witness, and a host has up to four committers. A witness took 96 of one host, and closed the stalest for one more.
A committer that loses one link drops all its links to that witness, and dials them again.

## Fix

The witness's limit follows from the number of pipes, and is 384. The build fails if there can be more committers than that allows for.

## Test

`a_link_is_closed_at_each_limit`, in `crates/ledger/tests/ledger/witness_loop.rs`.
