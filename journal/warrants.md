# Warrants for a replica's later machines

## The problem

A spare bundle lets an operator replace a replica without `authority.toml`, and without a ledger that has a leader. Every operator has copies, and keeps them when it is revoked (B839).

## What was chosen

`ledger replace` signs an appointment of a fresh key, and the new machine brings it. Appointments are decrees of the roster, so they spread, merge and outlast lost disks with no new store.
[Administrators](../docs/internals/administrators.md#a-replicas-machines) has the rules.

Bundles and greetings carry the warrant after their old bytes, which 0.7.0 passes over. So a replica can be replaced during an upgrade, and can still go back.

## What was rejected

None of these was built.

| Option | Why not |
|---|---|
| Put the order through the ledger | A group that has lost two machines has no leader to take it |
| End all spares at a revocation, and have `init` make new ones | The next replacement would need `authority.toml` |
| Name only the serial in the order | The revoked operator has a copy of the very spare that its successor uses next |
| Check only when a serial is first raised, and believe peers after that | One replica on an empty disk would take the wrong machine, and tell all the others |
| Demand a warrant of every later machine | Those that 0.7.0 has put in place have none |

Level 9 took the last option after all: `upgrade finish` asks for the missing warrants. See [ledger ids](ledger-ids.md).
