# Reserving a clone's id in the ledger

## The problem

A clone or a recovery writes its files on two hosts, and sends its creation last. If it was cut short, those files lay under an id that the ledger had never seen. A host keeps such files, since the ledger may have lost their
tenant. So a customer's ciphertext outlasted its deletion ([B1515](bugs/B1515-an-interrupted-clones-files-outlast-deletion.md)). The first fix was a mark on the builder's disk, and testing found five ways round it. All had one cause: only the
builder knew that there had never been such a tenant, and it knew only until it sent the creation.

## The options

| Option | Outcome |
|---|---|
| A mark on each holder's disk | Rejected by reading. A mirror cannot know whether the creation is still on its way, so it could never act on its mark |
| Create the tenant first, as "being built", and fence again when it is whole | Rejected by reading. It takes the name, so a dead builder blocks a sign-up, and every reader of heads gets a new case |
| A deadline in the id's date, after which the ledger refuses the creation | Rejected by reading. It needs no record, but a large copy can take any time. And "unknown and old" is also what a lost tenant looks like |
| **Reserve the id, and order its abandonment against its creation** | Built |

## Decisions

**The rule is two small types** in `ledger-client/src/builds.rs`. `Builds` is what the ledger keeps, and `Disposal::of` is what a host does. The model `builds` calls both, with messages that are late or repeated, hosts that guess
wrongly that the builder is dead, and a ledger that goes back. It catches nine planted flaws.

**An abandonment is kept for ever.** Dropping the record would be enough to stop the creation. But a holder that comes back later would then find an unknown id, and keep its files (`AbandonmentLeavesNoRecord`).

**A forcing forgets every build that has only begun.** The lost entries may have had its creation, and a holder that never heard of that would abandon a tenant with acknowledged writes (`ForcingKeepsReservations`). The price is that a clone which
is under way at a forcing leaves files for `tenant discard`.

**A creation that names files needs the reservation.** The first idea was to refuse only abandoned ids, which needs no rule about levels. But a forcing can lose the abandonment too, and a creation that is sent again then lands
without its files (`CreationNeedsNoReservation`). The ledger tells such a creation by its version, so plain creations cost no more than before.

**A host that has seen the tenant believes no record of a build.** That is all that is left against a rewind which nobody has noticed. There, a mirror that never heard of the creation can still remove its copy. The owner keeps its own.

**Staleness is a guess, and may be wrong.** A holder goes by the ledger's silence of the builder's run, and 15 s is enough for an election or a short pause. A wrong guess costs one more try of the command, and never a tenant.

**A reinstatement is not bound by the record.** It brings back a tenant that was created in a history which the ledger has lost.

## What it costs

One entry in the log for each clone, and one read by the mirror every few seconds while the copy lasts. Neither was timed. The mark and its 10 minutes of calls stay in `level_8.rs` for as long as level 8 is spoken.
