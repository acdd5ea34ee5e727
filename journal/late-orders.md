# Late orders

An order for a tenant may need several tries, since each failover voids the one under way. It must act at most once, and never undo an order that has finished since it began.

| Option | Why it lost or won |
|---|---|
| One try only | Every failover would fail the order |
| An id and a matter in each fence | Exact, but it is a new format, and so protects no fleet until its upgrade is finished |
| Read the fences since the first head | Chosen. The ledger keeps them anyway, and no message changes |

The first fence that touches the order's matter settles it: the quota, the suspension, one label, the secret or the tenant's life. If it leaves what was wanted, the order succeeds. Otherwise it fails with `unavailable`, and has had no effect.

## What is inexact

- An order for what is already so leaves a fence that does not say what was ordered. It counts against any quota, suspension or addition that it may have contradicted. So such an order can fail an unrelated one that overlaps it.
- Two equal orders that overlap can both succeed on one fence.
- A move whose caller still waits tries again after a rival move. A creation whose caller still waits tries again after its tenant was made and deleted.

An id in the fence would mend the first two.
