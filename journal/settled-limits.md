# Limits that are not bugs

## The problem

Release 0.5.0 left 40 bugs open, and they took over half of the README. When each was read again, and many were tried on Valkey, MinIO or ext4, 26 turned out not to be Keelbox's to fix.

Their tests were marked as expected to fail. Any exception satisfied that mark, so they would also have passed with a fleet that never started.

## Options

| Option | Verdict |
|---|---|
| Delete the tests | The safeguards beside each limit would lose their only test |
| A strict expected failure | It still takes any failure, and several of these show only now and then |
| Assert what the manual says, and that its way out works | Chosen for the limits |
| Excuse only an assertion whose text matches a pattern | Chosen for bugs that are still open: `bug("B1", open="PATTERN")` |

B46 and B120 have since been fixed. B2, B4, B6, B35, B52, B71's uploads, B73, B162 and B230 count as open again, since no page shows that they cannot be fixed. All but B162 had a test that was expected to fail. B35 and B162 are limits again since 0.9.0, as their pages say.

## Where each is stated, and what its test asserts

`pytest tests/clients -k B7` runs a bug's tests.

| Bug | Stated in | Its test asserts |
|---|---|---|
| B2, B141 | [Failover](../docs/internals/failover.md#moves-and-stops) | The connection closes, the host ends within its unit's time, and what ran is whole and ran once |
| B12 | The same | No rejected command ran |
| B71 | The same | The download is visibly short, and another host serves all of it |
| B4 | [The tenant's guide](../docs/tenants.md#do-not-let-a-write-apply-twice) | A conditional write does not land over a newer one, and a plain one's reply is true |
| B7 | [The tenant's guide](../docs/tenants.md#when-a-host-fails) | `IFEQ` holds where the `WATCH` is lost |
| B6 | [Records](../docs/records.md#clients-that-retry) | Each reply is true by itself |
| B73, B75 | [Records](../docs/records.md#errors) | The read gets `TRYAGAIN` or the right value, and the right value soon after |
| B230, B245 | [Promises](../docs/promises.md#what-no-design-can-promise), [mirrors](../docs/internals/mirrors.md) | B230: a refused upload stores nothing, and its repeat is stored. B245's test is unchanged |
| B29, B262 | [Volumes](../docs/internals/volumes.md) | B29: only `EINTR` or `EIO`, and the bytes are kept. B262 needs an older kernel, and its test is unchanged |
| B46, B52, B120 | [Promises](../docs/promises.md#a-ledger-that-goes-back) | The command goes through, and the operator must choose once the holder is back. A test with the same set-up already said so, and its failing twin was removed |
| B162 | The same | Past 128 lost fences the tenant stays refused |
| B33, B44 | [Promises](../docs/promises.md#out-of-scope) | They had no test that was expected to fail |
| B35, B78, B202 | [Promises](../docs/promises.md#what-no-design-can-promise) | The host exits; deletes and programs go on once there is room; another address does not wait |
| B133, B134, B251 | [The changelog](../CHANGELOG.md) | Removing the labels, or choosing the head, serves all the data |
