# Placement as one planner

## The problem

Placement was tuned on empty tenants. With real data, or slowed links in its place, a staggered start copied 65 to 84% of everything, and a reboot of 25 s copied the whole host.
Each rule was right by itself. But they were spread over 11 tasks and 8 locks, none knew what a copy cost, and several looked through every tenant ten times a second.
Nothing could play them at 300 hosts.

## The shape

| Option | Verdict |
|---|---|
| More cases in the old tasks | Not built. The storm came from rules that did not know of one another |
| A master that plans for the fleet | Not built. It would need its own failover, and the fences already settle races |
| **One pure planner in each host** | Events go in, actions come out, and time is an argument. One task owns it, and jobs keep no state |

The mirrors tell the planner of each tenant that changes. It keeps tenants in **cohorts** of one situation, and judges the cohort. In the model, 9,999 copies are in fewer than ten
cohorts, and no tenant is looked at while the fleet rests or a host is waited for.

## When to copy

A tenant is a copy short both while its host is waited for and while it is copied. So the wait is a share of the copying: it adds that share to the risk, and grows with what it can save.
The shares, an eighth and a quarter, are a judgement. No record of real outages stands behind them.

Copies are begun a second ahead of the link, so a return leaves little to undo. The replaced host stays a former holder, and one fence brings it back.

These are counts from `crates/placement/src/planner/tests`: real planners over links and disks that are numbers, with 133 tenants of 3 GB to each owner.

| What happens | Copied | Fences |
|---|---|---|
| 300 hosts return over 20 s, or 30 over 90 s, and each boots for 13 s | Nothing | One a tenant |
| Ten of 301 hosts are away for 25 s, or one of 7 for 8 minutes | Nothing | Two for each of their tenants |
| A host returns after 15 minutes, or two after one | Under 0.2% of a host after the return | |
| A host stays away | Each copy once, within 90 minutes, of which the link needs 77 | One a takeover, and two a copy |
| Two stay away | Every second copy within 78 minutes, before any third | |

## Copies in turn

Sharing a link evenly makes every tenant wait for the last. A link now serves two tenants of a line at a time, so that one reads while the other sends.

| Tried, with 12 tenants of 6 MiB on a simulated link of 3 MiB/s | The one tenant that is written to waits |
|---|---|
| One line, with 20 MiB under way | 20 s of the 35 that all take. It stood behind 7 s of idle tenants' bytes, which cannot be passed. Its write was also taken on the strength of a dead mirror whose link had yet to break, stalled, and ended the generation |
| Idle tenants get 4 MiB, and a silent mirror is not counted on | Under half of what all take |

A window that follows the link's speed was thought through and not built. It must tell a slow link from a hung folder, and on a real link 20 MiB is a fraction of a second.

## On real processes

Links are slowed in place of more data. These are single runs of a development build, on four busy cores.

| What happens | 0.5.0 | Now |
|---|---|---|
| 12 hosts with 1.2 GB return over 20 s, on links of 2 MB/s | 65 to 84% is copied | Under 0.5% |
| One of 6 hosts, with 300 MB, is away for 25 s | All of it, once or twice | 11% |
| Two hosts of a cell are lost, with tenants that take 1.4 s to copy | All wait for the last | A tenth write after 5 s, half after 19, and all after 35 |

The simulator passed 3,325 fresh seeds from 7,100,000, with the planner on `aa7339ab`, before owners let commits ride. The tests of B256, B307, B308 and the drain each failed with their
fix taken out, though that of B256 only by 147 ms.

## Wrong guesses

- The first planner kept asking the ledger about a dead owner, and would not take a tenant while its head was being read again. Both could hold the fence up. Without them, 80 simulated
  failovers took from 180 to 345 ms, with a median of 218, of which 100 are the test's own polling. The test allows 400. One other schedule took 539: its first takeover began after about 85 ms and took 180,
  and three packets came 49 to 106 ms late. So an unlucky schedule can still fail that test.
- The backlog assumes 260 MB/s, and was trusted to keep third copies behind second ones. On a link of 4 MB/s it let all of them begin after 4 s, and the first tenth of the tenants waited 24 s.
  That is now a rule of its own. The waits still assume that speed, so on a slower link they are shorter than they should be.
- The first test of a return had 6 MiB in all, less than the two links have under way, so it could not show a copy being stopped. It also counted all that the spare wrote to its disk,
  where it now counts what the spare is sent.
