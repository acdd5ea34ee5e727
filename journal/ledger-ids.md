# An id for each ledger, and warrants always

## The problem

A fleet that is recovered from its archive must have the lost one's `authority.toml`, since only that key opens the tenants. So every bundle and credential of the lost fleet was good in the new one.
Release 0.8.0 chased that with lists: the recovery repeated the archived revocations, ended the spares, and disowned the archived appointments. Each list was only as new as the archive's last round, and came only with the recovery. A test in which an old machine shut the new replica out was expected to fail (B1505).

A bare spare also took a replica's place until the first operator was revoked, and for ever if 0.7.0 had used it (B839).

## What was chosen

`init --new-ledger` draws 16 bytes, which every certificate then names. [Administrators](../docs/internals/administrators.md#the-ledgers-id) has the rules. From level 9 on, every later machine needs a warrant.

| Change | What it closes by itself |
|---|---|
| Links refuse another id | Old replicas, hosts, operators and archivers, whenever they start, and whatever the archive has heard |
| A signed order of another id is not authentic | A host that feeds its node the lost fleet's roster, whose file the same fleet key has tagged. A recovery also stops repeating the lost fleet's revocations, so the runbook loses a step |
| The id is in a disk's label and a group's headers | An old replica's disk, with its serials, under a new bundle |
| The archive notes ids | A forgotten flag |
| Warrants always | A bare spare. The making of `Disown` goes, and that of `EndSpares` stays only for level 8 |

Nothing was timed. A link parses its peer's certificate once more as it opens, and a recovered fleet's archiver lists one more folder in a round that makes points.

## What was rejected

None of these was built.

| Option | Why not |
|---|---|
| A field in bundles and greetings | It is the peer's own word, and whoever has an old bundle can say anything. It also needs new formats for bundles and for `admin.toml`. TLS proves a certificate, and no format changes |
| A new authority for links, with the same fleet key | It has the same effect, and needs no check of its own. But an archive names its fleet by that authority's certificate, and a mismatch would show only as a failed handshake |
| Check only nodes, so that old credentials keep working | That keeps the lists, and a revocation after the archive's last round is still lost |
| An id for every new fleet | A new authority is enough, and 0.8.0 can still read such a fleet's `authority.toml` |
| Refuse a recovery whenever the archive has the fleet's id | A repeat after the archivers have started would fail, and so would a recovery into the archive's own fleet. A fleet that has any of the archive's tenants is let through |

## Two wrong guesses

The first draft demanded warrants once a node had heard level 9. But a replica hears the level from its peers, or from its log once Raft runs. After a power cut it knows neither, would let a bare spare in, and the real machine would exit.
So a replica also goes by its disk's mark. That mark must not raise the fleet's level, since a host can forge it, but here a forgery only shuts peers out of the forger's own node.

The second draft passed every test, and would have locked a fleet out. A warrant's signer is usually an issued operator, whom only the roster knows, and a new host or a command gets the roster only from a replica. Once such an operator had replaced all three, nobody new could believe any of them.
Level 8 had hidden that circle: its rule came with a decree, so a node with no roster took every machine. It was found by reading, from the question why an emptied replica no longer took a spare in an old test.

| Way out | Verdict |
|---|---|
| Take any machine until the roster has come | A node cannot tell an empty roster from one that it lacks, and a host with an old one is locked out all the same |
| Seal the issuers' decrees in the warrant | `ledger replace --offline` has no roster, and 0.8.0's warrants lack them |
| Fetch the roster over the doubted link | A revoked operator's machine could feed in decrees that it has signed since |
| The machine shows those decrees from its own roster, and they prove only its warrant | Chosen |

## What is left

A fleet that is lost a second time, started on empty disks from the very same folder, and filled only from copies that are older than its id, [still takes the lost fleet's appointed machines](bugs/B1505-a-recovered-fleet-obeys-a-replaced-machine.md).
