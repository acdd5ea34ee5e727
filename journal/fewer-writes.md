# Fewer writes on a host with many tenants

## The problem

With 3,333 tenants a host at 10,000 writes a second, a host made 1,940 write operations a second, of a cloud volume's 3,000. A full cell at its peak wrote 22 bytes on its hosts for each byte stored, and 11 more in the ledger.
The aims were 600 operations, and 22 bytes in all.

A trial had kept commits in the log for a minute and folded ten times later. It reached 545 operations, but only because the folds fell after the run, and its cold restart took 52 s.

Counting by the kind of file showed where the operations go. Of 829 a second at a third of that size, about 250 were the log's syncs, and 125 commits of ext4's journal took two or three each.
A sync of a file that has grown commits the journal, however few bytes it has. And in that load a tenant is busy for 5 s and then idle, so each such spell cost every holder about four syncs of commits, three of nodes and one of moved values.

## What was built

No format and no rule changed.

| Change | Why |
|---|---|
| A sweep writes 32 folders, has the disk start on them, and only then syncs them | Their blocks are placed by then, so one commit of the journal does for all. The bytes still leave at an even pace |
| Folders wait for up to 11 files of the log, oldest first, in place of every fourth file | A spell is synced once, and a steady tenant every 24 s or so. The wait is cut so that the waiting files are at most 96 MiB and the buffers 64 MiB |
| An owner's new segment is written ahead like any other | It used to be synced at once |
| Up to three spare files of the log | Files that have waited come back unevenly, and a new one is written twice |
| One chore folds and cleans a tail that is mostly dead | It was two chores, each with its syncs, nodes and commit |
| A chore's short steps go to the mirrors together, and a folder's files are synced together | A mirror syncs each piece that it is sent |
| The thresholds of chores stretch with the number of tenants, up to 8 times, while all the tails are under 192 MiB | A fold rewrites the newest run whatever the tail's length, which was about 2 KB for each write at the peak |

A write-back that has been started leaves its bytes in the page cache for up to 2 s before their sync. They stay in the buffer and the log too, and their descriptor stays open. If the folder has any fault meanwhile, such as another caller's failed sync, they are written again.

## Figures

These are debug builds on a machine that was several times oversubscribed, one run each, on modelled volumes. The counts are one host's. No wait is given, since the machine made those.

**Small tenants** (`million-disks --tenants 1111 --rates 3333`), a third of the full size. Each figure is for one second.

| | Before | After |
|---|---|---|
| Write operations | 779; 829 | 507; 506 |
| MB written | 24.8; 25.3 | 22.6; 21.0 |
| Commits of the journal | 125 | 60; 50 |
| Syncs of the log, which follow the machine's pace | 248 | 193; 229 |
| Syncs of commits' segments, from the log's changes | 76 | 33; 34 |
| Syncs of nodes, from the chores' changes | 54 | 19; 19 |

The first run after had 160 MiB of waiting files, and synced a folder's files in any order. 96 MiB cost nothing that showed.

At the full size, three runs made 1,613, 1,529 and 1,173 operations a second, against 1,940 with another rig before. In each, 85 to 105 tenants a second were still getting their first notes, which takes
a commit of the journal each. **The aim of 600 is missed.** The log alone takes 200 to 300, and each of 60 spells a second still writes four files.

**The peak** on 2 GB of records, with lifetimes and a tenth objects, and no reads:

| Each second | Before, minutes 3 and 4 | After, minutes 3 to 6 | After, minutes 7 to 10, with cleaning |
|---|---|---|---|
| Write operations | 606 | 289 | 342 |
| MB written | 20.1 | 14.3 | 18.3 |
| MB of the log | 6.0 | 5.6 | 5.3 |
| MB of commits in folders | 5.1 | 4.9 | 4.8 |
| MB of nodes, from the stretch | 5.4 | 2.3 | 3.6 |
| MB of moved values | None yet | Next to none | 2.0 |
| Commits of the journal | 93 | 24 | 44 |
| Syncs of commits' segments, from the log's changes | 67 | 28 | 33 |

The run before ended ahead of its cleaning. The machine was busier in the run after, so its log made 76 fewer syncs a second, which is no gain of these changes.

By proportion, the hosts' 22 bytes for each byte stored become about 16, and the total 27. **The aim of 22 is missed.** The log and the folders alone are half of what the hosts wrote before.

The changes were not run one at a time. The rows by kind of file tell the log's from the chores', and the journal's commits are due to both.

## What it costs

| Cost | Size |
|---|---|
| A restart replays more | Up to 96 MiB besides the two newest files. [A cold one](restart-work.md) after ten minutes at the peak took 6.9 s |
| A boot reads a longer tail | Up to 4 MiB of a quiet tenant, and about 192 MiB of a host's. An heir with a cold cache reads half of those, which is up to 0.8 s of a cloud's volume, by arithmetic |
| Memory | 498 and 514 MiB in the third and fourth minutes before, and 533 and 542 after |
| A mirror's folder is further behind its log | Up to about 30 s, where it was 10 |
| Space comes back later on a crowded host | An idle tenant may keep 128 KiB. A rare large value that a short one has replaced may stay for 11 minutes |

## Options that were not built

| Option | Verdict |
|---|---|
| A minute in the log | At 10,000 writes a second that is 2 GB to replay. With syncs that share the journal, a further sync of a folder costs about one operation, so little is left to gain |
| No fold for an idle tenant under 512 KiB | 3,333 such tails are 850 MB to read at a boot. Any limit on the boot has nearly every spell folded, so the fold had to become cheaper instead |
| A small chore's bytes go with its commit, through the log | It would spare most of the journal's commits that are left. The moved values are usually over the log's 64 KiB, and a mirror takes a commit's chunks as one segment's |
| One packed file for a small tenant | Its fold would be one write, and its boot one read. This is what 600 operations and a restart in 10 s need. It changes the format |
| A tenant is named once in a file of the log | The log would be up to a quarter smaller. But a record would no longer stand alone, so damage to one would hide others |
| `posix_fadvise` to start the writing, which needs no `unsafe` | It also evicts the pages, and can interrupt every core to do so |

## Wrong guesses

- That the length of the stay in the log was the lever. The journal's commits were.
- That the log's files were not being used again. They were, but for the odd one.
