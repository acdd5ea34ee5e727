# Which tenant an order means

## The problem

A name passes to another customer once its tenant is deleted. A repeated deletion deleted the next one (B3007), and a clone's second try copied it (B3008). Moves and rotations each had a guard of their own, and the rest had none.

## What was chosen

Every order takes a `Named`: a name, and perhaps an id. A head converts into one with its id, so a later step that names the head that it found cannot reach a successor. `Admin::head` is the one place that compares.

Only a deletion frees the name by its own doing, so only its repeat is unsafe for a caller that has done nothing else. By name alone it is refused while the tenant is under a day old and has had a forerunner. So is `archive forget`.

## What was rejected

None of these was built or timed.

| Option | Why not |
|---|---|
| Count the day from the earlier deletion | A tombstone has no date. The successor's id has one, which is later, and needs no new format |
| Always need the id for a name that has been reused | No clock, but every tenant that was ever recovered under its own name would need it for good |
| Keep a deleted name for a day | Going back under the old name is a deletion and a clone, and would take a day |
| Refuse every order by name for that day | Such an order meets a successor only if its caller has deleted the tenant and given the name away meanwhile. A secret is often rotated just after a recovery |
| Ask the ledger whether it has the id's chain | That says nothing of the name. A living tenant's id with the wrong name would pass for a finished deletion, so the list of forerunners is read |
| Return the id from a sign-up | It adds a field to a reply that scripts unpack. `tenant show` has the id |

## What is left

A repeat of a deletion by name that comes more than a day after the name's reuse deletes the successor. A repeat of any other order by name acts on whoever has the name.
