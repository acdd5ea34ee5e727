# B420: A check of the seen heads outran a busy owner's repair

## How it showed

`owners_under_load_repair_a_ledger_that_has_lost_only_anchors` failed under its third schedule, once every relink cost one more read. Played under 30 schedules it failed in one, with that read and without it.

## Cause

An owner checks its seen heads whenever a link to the ledger opens. If that check ended before the tenant's next write, the owner ended the generation and refused the tenant. Nothing was lost, but the tenant waited for
`reinstate`, where its next anchor would have repaired the chain.

## Fix

If the ledger has lost only anchors of the generation that is being served, the owner goes on for a second and checks again. That generation has every write, so its answers are right meanwhile. An idle tenant is still refused.

## Test

The same story, unchanged.
