# Breaking the fixes made after 0.5.0

A model that wrote none of them tried each fix at `b112d516`, with a debug build on one busy machine. The seven scripts that had shown the bugs all exit 0.

## What was tried

| Subject | Tried | Result |
|---|---|---|
| Lost disks | A minority behind, every node killed, and then the others' disks emptied or formatted again, in groups of three and five, with more restarts afterwards | A lost minority heals, and a lost majority waits |
| Damaged disks | On two of three: files removed, emptied or overwritten, and single bytes or blocks spoilt | The group waits, refuses or answers rightly, but for [B320](bugs/B320-emptied-witness-files-pass-for-whole.md), which loses writes |
| Resends | About 540 pipelines of redis-py with its retries, at a full quota, through two pauses and a move | None was applied twice |
| Refused commands | All 166 commands after a refused `SELECT`, but for those that log in, select, queue or quit, and 26 sequences of refusals | No key was touched after a `SELECT`. Logins gave [B323](bugs/B323-odd-logins-leave-a-client-astray.md) |
| Late relayed writes | Five kinds of write, over a link that was held or lost | None appeared after its answer |
| Bills | Eleven kinds of input, direct and relayed | [B322](bugs/B322-a-relay-bills-nothing-that-it-drops.md) |
| Dates | Edits of equal size straight after `aws s3 sync` and rclone, uploads of 4 and 9 s, conditions on copies, a bucket made again | No edit was skipped, and no condition misled. Uploads were dated within 30 ms of their start |
| Cut uploads | Objects and parts in seven framings, cut at their boundaries by a shutdown, a TLS goodbye or a close | None was stored |
| The sandbox | The home folder, writes to the machine, direct reads, locks and pipes, with and without Landlock | [B321](bugs/B321-locks-pass-the-gate.md). Under `strace`, a direct `open` fails with `EINVAL`, as designed |
| New types and the archive | 6,242 acknowledged transactions on lists, sets, sorted sets and streams, through eight faults, two of them kills of every node | All were kept. Each of 14 recovered points was a prefix that fitted its times |

The first runs on damaged disks spoilt one group of several, which had none of the tenants, and so showed nothing. Use `ledger_groups = 1`.

## The tests that changed

| Commit | Verdict |
|---|---|
| `c40db7cf`, settled limits | Stricter, since each was allowed to fail in any way. Those of B4, B12, B29, B73, B202 and B230 pass whether or not the limit shows |
| `585f734a`, CI | No test is dropped. Three cases of B89 and B92 kept `open=True`, which the new hook cannot read, so one that shows its bug fails with a `TypeError` |
| `fca3d5d4`, `d1556dbd`, dates | They follow the new rule, and several bounds are a second tighter. A client's own clock within its second is no longer tested, as the rule gives that up |
| `c91a4d90` to `6d2d186d`, the sandbox | Stricter. Three tests are skipped on older kernels, even with `--no-skips`. `349fb09c` takes a workaround out of the simulator's test |
| `ed6ac9be`, `LOADING` | Looser in three helpers, which took `LOADING` off more than a login's `TRYAGAIN` or `FENCED`. So `LOADING OOM`, the very bug, would have passed for `OOM`. They are strict again |
| `fccc64c8`, the model of starts | It still finds all four planted bugs |
| `a78b5311`, `4ca72f18`, `373c0a19`, `40f6a8c0`, `2a8a04de` | As strict, or changed just as the behaviour was meant to |
| `--keep=4min` in the archive's fault test | As strict: its archivers already pruned by that |
