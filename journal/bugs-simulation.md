# Bugs found by the simulator

The regression tests are in `crates/sim/tests/stories/regressions.rs`.

| Bug | Fix | Regression test |
|---|---|---|
| A running owner lost bytes that no anchor needed yet, such as a commit that had not reached a mirror. No mirror had them, so the client was told `REFUSED`, though the anchored version was safe (6 seeds of 600) | Only a boot refuses. A request that cannot heal ends the generation and is tried on the next | `losing_bytes_that_no_anchor_needs_refuses_nobody` |
| A tenant's only mirror was gone for good. Each new generation admitted a write, stalled and booted again, and each boot reset the time for which the mirror had been absent, so it was never replaced (21 seeds of 4,000, with a short stall limit) | An absence outlasts reboots | `a_lost_mirror_is_replaced_though_the_tenant_keeps_rebooting` |
