# B1505: a recovered fleet obeys a replica's replaced machine

## Found by

The model that tested the operator's tools.

## How it showed

A replica is replaced twice. The fleet is then lost, and recovered from its archive with the same `authority.toml` and the same names. The first replacement starts, joins, and shuts the real replica out.

## Cause

The lost fleet's bundles were good in the new one. Serials are neither in the archive nor in `authority.toml`, so the new fleet's begin at 0, and an old machine's is higher.

## Fix

`init --new-ledger` draws an id, which is in every certificate. Links, signed orders and disks of another id are refused, and `archive recover` of a whole fleet refuses a fleet that has a lost one's. [The design](../ledger-ids.md) has its own page.

At first only that command checked, and any one shared tenant let a fleet through. A model, testing the archive, showed both ways round it on real processes. Now every recovery from an archive checks, if the ledger lacks the tenant's chain and has never been forced. The first ledger's id then always counts as a lost fleet's. For a later id, the archive notes one tenant of the first fleet that had it, and that chain must be there.

Having the archiver refuse was rejected. It would leave the new tenants with no archive, and a ledger that has just gone back looks the same. `--same-ledger` is for a fleet that was rebuilt before ids existed.

That left a fleet whose id no archive had noted, and any fleet that was filled from backups. An id now counts as a lost fleet's unless it is shown to be new:

| Change | What it closes by itself |
|---|---|
| `init --new-ledger` says in `admin.toml` that it drew the id, and a recovery of a tenant that the ledger lacks demands that | A folder that was made from `authority.toml` alone, whatever fills it |
| A backup names its ledger, if that is not the first | The lost fleet's own folder on empty disks, filled from that fleet's backups |

The mark says "new" and not "made again", so that a lost file or an `init` that was cut short ends in a refusal.

One case is open: the very same folder on empty disks, filled only from copies that are older than its id. Every byte at hand is then as it was when that fleet first started. A file in the folder could remember the first recovery, but not a fleet that was filled in another way, or from another machine.

## Test

`pytest tests/clients -k B1505`, and `cargo test -p keelbox-wire --test serials`. The one for the open case is expected to fail.

## Cost

One more flag in a recovery, and a new `authority.toml` to back up. Credentials that the authority issued in the lost fleet must be issued again. A fleet that 0.9.0 rebuilt has no mark, and needs `--same-ledger` for a backup from before that.

## What failed

Release 0.8.0 had a recovery end the spares, and disown the archived appointments with a decree. That missed a machine which started before the recovery, and one that the archive had never heard of. Ending the spares alone is not enough, since an appointment by `admin` or the authority stood in both fleets.

Naming the ledger was rejected then, as `init` cannot tell a new fleet from an old one whose folder is made again. That was the wrong place to ask: the operator knows, and the recovery can check.
