# B1950: commits that the ledger never heard of made an old copy current

## Found by

The exhaustive test of [the register](../archives-in-the-ledger.md), which then exempted it. The model that tested the register showed it on real processes.

## How it showed

A copy of an archive lacked the newest point, and was refused. After `archive forget` of another tenant there, without `--config`, `verify` passed it with status 0. So it did for a copy whose archivers had each been killed just after a commit.

## Cause

Any manifest with a number above the ledger's counter was taken to be built on the counter's.

## Fix

A manifest has an ancestry: the numbers and digests of those before it. A shard above its counter is current only if the counter's manifest is among them. Every writer appends, and an archiver cuts the list back to the counter that it was judged by. A counter from before the list's start passes, since only a group that was down or rewound has one.

`forget` in 0.9.0 could not know the fleet's level, and so began no ancestry. Now every fleet has level 9, and it does. A copy from before that level must not pass, so the counter says whether its manifest has one. And an archiver that begins one puts its counter first, or it would vouch for what `forget` had done before.

These were weighed, and not built.

| Option | Why not |
|---|---|
| Raise the counter before the commit | A crash between the two looks just like a put-back, and would need an operator |
| Call only the counter's own manifest current | A recovery would fail during each round, and after each crash of an archiver |
| Compare the times of the newest points | Forgetting the tenant that has the newest would look like a put-back |
| Keep a fixed number of ancestors | A script that forgets many tenants outruns any number |

## Test

`pytest tests/clients -k B1950`, and the exhaustive test, which has a step for `forget` and no exemption now.

## Cost

A manifest has about 12 bytes more for each commit since the ledger last heard. 0.8.0 cannot read it, so it is written only at level 9.

A counter from level 8 has no digest. It still tells the commits of a `forget` from its own, since those have an ancestry. `cargo test -p keelbox-ledger-client forgetting_hides` has that case.
