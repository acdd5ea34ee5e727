# B2481: a tenant that came back to a host was given away for faults from before it left

**Seen.** `stock::no_relayed_write_runs_twice_through_clones_and_two_failovers_in_a_row` failed on about 3 seeds in 100. A tenant was moved to a sound host, and 60 ms later that host handed it to a mirror, with `cause=FailingDisk`.
No write was lost or ran twice. The test failed because it then killed "the owner", which was a relay.

**Cause.** Four seconds before, that host had hung as the owner, and a clone had run on its disk. The clone was a mirror of the next owner, and so removed segments that were no longer needed.
When the first process woke, it wrote its last commits, and found a file shorter than it had left it. That counts as a fault of the disk, and a host cannot tell it from one.

A host remembers a tenant's faults for 10 s. It offers the tenant after three, or once the first is a second old and the tenant is not served. It kept them while the tenant was elsewhere, so the next boot here met the rule at once.
The rule is older than reloads, which only shifted the seeds.

**Wrong guess.** That the pause had been blamed on the disk. It lasted 2.5 s, and a sync is late only after 5.

**Fix.** A host forgets a tenant's faults while another owns it. A folder that is really bad fails again at once. The host still tells its cell for 10 s that it has had a fault, which is what keeps tenants from bouncing.

**Test.** `a_tenant_that_comes_to_a_host_is_offered_only_for_faults_that_follow`, in `crates/placement/src/planner/tests/mod.rs`.
