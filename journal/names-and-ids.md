# Which tenant an order means

## The problem

A name passes to another customer once its tenant is deleted. A repeated deletion deleted the next one (B3007), and a clone's second try copied it (B3008). Moves and rotations each had a guard of their own, and the rest had none.

## What was chosen

Every order takes a `Named`: a name, and perhaps an id. A head converts into one with its id, so a later step that names the head that it found cannot reach a successor. `Admin::head` is the one place that compares.

Only a deletion frees the name by its own doing, so only its repeat is unsafe for a caller that has done nothing else. By name alone it is refused if the tenant has had a forerunner. So is `archive forget`.

## What was rejected

None of these was built or timed.

| Option | Why not |
|---|---|
| Count a day from the earlier deletion | A tombstone has no date |
| Keep a deleted name for a day | Going back under the old name is a deletion and a clone, and would take a day |
| Refuse every order by name for a day | Such an order meets a successor only if its caller has deleted the tenant and given the name away meanwhile. A secret is often rotated just after a recovery |
| Ask the ledger whether it has the id's chain | That says nothing of the name. A living tenant's id with the wrong name would pass for a finished deletion, so the list of forerunners is read |
| Return the id from a sign-up | It adds a field to a reply that scripts unpack. `tenant show` has the id |

## No day

The first guard lasted for a day from the date in the successor's id. Needing the id for good had been rejected, for the sake of tenants that were recovered under their own names. That was the wrong guess.
The date can be a day stale ([B3294](bugs/B3294-guard-trusts-a-stale-date-in-an-id.md)). A right date would not do either, since a queue of retries outlasts any outage. And a nightly job that deletes and makes one name would pass or fail by seconds.
Whoever reuses names had to send the id in any case. So the clock went, and the refusal prints the id to give.

## A name waits for the archives

A recovery hands out secrets by name. An archive that has missed a deletion cannot be told from one whose tenant lives, so the name's next customer got the deleted one's data: after `--archive URL` (B3009), `--skip-archive` (B3222), a timer's round (B3293), or a crash between the tombstone and the note.

The ledger now lists a tombstone's name for each registered archive, in the step that appends it. An archiver reads its list in each round, and strikes a name off once its shard has no tenant of that name as living but the ledger's own. `Creator::run`, through which every sign-up, clone and recovery goes, waits for the lists to be clear.
It does not matter how the tombstone came about, and nothing rests on a clock or on what a host remembers.

None of these was built:

| Option | Why not |
|---|---|
| Have `--once` stay for the tombstone | It mends one case of four |
| Wait for a round that began after the deletion, by the register's times | A tombstone has no date. A round can also pass over a deleted tenant that a cut-off host still lists |
| Give a recovered tenant its old secret, so that a stranger's opens nothing | A secret that was rotated since would work again, and the stranger would ask for a new one |
| Have a recovery demand the operator's own list of ids | It alone covers an old copy of the archive. But the runbook promises that `authority.toml` and the archive are enough |
| Let a sign-up write the note | The API has no keys to the archive, and `--skip-archive` is for an archive that is out of reach |

A round reads once more in each group, and a running archiver asks each group twice a second, so that a name is not held for its whole interval. A sign-up under a fresh name pays nothing, and one under a used name one read. Nothing was timed.

## What is left

A recovery from [an old copy or a retired archive](bugs/B3222-skipped-archive-keeps-a-deleted-tenant-alive.md#what-is-left) can still bring a deleted tenant back under a name that has passed on. A repeat of any other order by name acts on whoever has the name.
