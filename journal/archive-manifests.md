# The archive's manifests

## The problem

A shard changes by the creation of its next manifest, and old ones are deleted. That was argued to be safe, and was not: a late request can create a deleted number again
([B828](bugs/B828-delayed-archivers-erased-live-packs.md)), and a store that is put back makes a late manifest the highest ([B829](bugs/B829-an-archive-put-back-during-a-round-was-ruined.md)).

## What was chosen

The format is unchanged. Only the winner of each row was built.

| Question | Chosen | Rejected |
|---|---|---|
| Telling a false manifest | List again after each read and write. A number is deleted only below a higher one, so one that is still the highest was never deleted | Never deleting manifests leaves 1,440 a day in each shard, which every round must list |
| A commit into a store that has gone back | Its writer looks for its packs, its base and its own manifest, and deletes nothing if one is gone | A check before the `PUT` leaves the same window |
| A late manifest that needs no older pack | Each has a pack of its own, and its writer looks for its base after storing that ([B1060](bugs/B1060-a-late-pruning-hides-new-points.md)) | Naming the base's digest needs a new format, and the base is deleted |
| Who mends that | Any writer that finds several manifests. It checks the highest, and copies a whole one above it if need be | If the first writer withdrew its manifest, a kill would leave it. Two writers can also make the same bytes, and one would withdraw the other's |
| Real damage, beside a late manifest | No going back if packs show that the archive went on from the lower one | Going back whenever the highest is damaged would erase other tenants' good points |
| Readers | They never go back, and report what is missing | A reader that went back would serve an older point in silence |
| Listing a folder | One `readdir`, whose names all count | The library drops a name that is deleted before it examines it, which can hide the highest |

## The model

`checks/model/src/manifests.rs` has writers that can be delayed or killed at any request. One search has two, and a `PUT` that arrives twice. Others have one or two, and a store that is put back. Each of five checks has a counterexample
when it is left out. With two writers and a store that goes back, the model found another, reading one's own manifest back, after the tests on real processes had passed without it.
It then refuted checking only the highest number before a deletion, since after a store goes back that number can be another writer's manifest. Each deletion now follows a read of the manifest itself.

It shares no code with the archiver. It does not combine a repeated `PUT` with a store that goes back, and it has no damage.

## What is left

A deletion that was decided before the store went back can arrive after it, and remove an object that the earlier state needs. A store cannot make one object's deletion depend on another, so no writer can prevent that.
If the object was the shard's only manifest, a committing writer notices and stores it again. If it was a pack, `verify` names it. The manual says to stop the archivers first.
