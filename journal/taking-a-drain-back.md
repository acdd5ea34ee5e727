# Taking a drain back

## The problem

A move or a change drained its tenant, ended the generation, and then waited for a fence. With no leader that fence could not land, though the witnesses could have served the old generation ([B308](bugs/B308-no-leader-stops-a-tenant.md)).

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Ask the leader just before the drain | The leader can still be lost during the drain, or while the region opens |
| Open the region again under the old generation's number | Mirrors, uploads and subscribers all take a generation that has ended to stay so |
| Serve reads while the fence travels | Every planned move would catch reads, and S3 cannot run them again |
| **Pause the generation, and end it only once it has been replaced** | Requests wait as they did, and going on needs no new state |

## How it works

It is in `enclave/src/lifecycle/pause.rs`. The generation takes no more transactions, answers those that it has, and then seals nothing, so the chain's head stands still. If the fence has no verdict after
0.75 s, and the witnesses still confirm the generation, that goes on. The fence is still awaited. If an anchor has taken its slot, the owner pauses again and waits twice as long, so that a slow ledger gets a fence through.

After a handover that has failed, the owner makes a fence of its own in the same way, which voids the offer. A taker fences only at the head that it was offered.

## Why it is safe

A generation that goes on while a fence is on its way is a takeover's situation, which R3 and the chain's model cover. The new part is the mark that says that all of a generation's early answers are covered (R39).
It would be false once the generation answered early again, so its removal is anchored first. The model of early answers has that step, and refutes leaving the mark in place (`MarkOutlivesPause`).

## Cost

A fence that lands after the generation has gone on acts as a takeover: a write that it catches gets `FENCED`, which a Redis conversation sends again.
