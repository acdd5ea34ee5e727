# Boots in turn

## The problem

A host's boots could starve one another for good ([B3046](bugs/B3046-tenants-never-booted-after-an-outage.md)). Three things fed it: boots took no turns after the first, a read that was given up was answered all the same, and the mirrors' own reads stood in the same queue.

## Options

| Option | Verdict |
|---|---|
| Every boot takes one of the host's 256 turns | A turn is given up after 1 s, for a hung region's sake. So 256 more begin each second, whatever the path carries |
| Hold that turn until the boot ends | One dead group would hold all the turns |
| **A second turn, in a line for each group, held while that group is behind** | Built. Its window follows the path |
| Boots with clients never wait | Under load every boot has one. So they never wait only while the window is wide open |
| Those boots in the order of arrival | After an outage most of their clients have left. The newest goes first |
| The leader drops a read whose caller has left | It needs a new message, which would stand behind the read. The queue was moved to the host instead |
| A second queue in the outbox for reads that nobody waits for | A semaphore in front of it does the same, and leaves the order of calls alone |

## What each part gains

The simulator's test has one host with 800 tenants, and 40 kB/s to the ledger. From 5 s after the outage a client asks for two or three tenants in turn.

| Parts | Served before those, of 800 |
|---|---|
| None | 775 |
| Only the lines | 213 |
| Only the outbox's window | 567 |
| Only the patience of reads | The client was never served in time |
| Window and patience | 798 |
| All three | 245 |

So the lines do the work here. The window bounds what clients' own reads can queue, and patience matters only where 64 boots take over 3 s. Neither showed a gain beside the lines.

With real TCP, three hosts, and a machine that was four to seven times oversubscribed. Each is one run, and the seconds are rough. *Before* is a release build in the first row, and in the others the same debug build with the parts switched off.

| Tenants a host, and the path | Before | Lines, window and patience |
|---|---|---|
| 3,000; 2% loss | All served after 44 s, with 25 s of no fence on one host | 26 s |
| 1,500; 3 Mbit/s for all three hosts | 1 of 4,500 served after 60 s | 4,143 after 60 s; in another run all after 49 s |
| 1,500; clean | 2.7 s | 3.2 s |

At 3 Mbit/s the first client still waited 19 to over 40 s. The mirrors' reads were then made to yield, the window was kept at 128 and batches were shortened, as below. Those three have not been timed.

## Wrong guesses

- **That the find's script would still fail.** At 1% all were served after 17 s, as heads had become shorter. It took 2%, or a cap.
- **That boots were all the traffic.** With only the lines, 3 Mbit/s still gave 64 boots in 7 s at first. Each mirror reads the head of every copy that no owner claims, and each of a boot's three calls waited behind 3,000 of those.
- **That a window counted in calls could close to 16.** One page of heads is one call and 300 kB, so it closed the window, and boots then went 16 to a page. It now stays at 128 or more.
- **That half a second is slow on any path.** A ledger that far away would have been slow for good. It is now counted above the path's own delay.
- **That batches may be of any size.** 256 fences take over a second at 1 Mbit/s, in which the leader says nothing. The mirrors took 109 tenants of a host as cut off. A slow path now gets batches of 16.

## Left

- After every new link, a host reads all its heads again, in pages that a boot must wait behind.
- `/health` stays 200 while tenants boot. A tenant that a client asks for is served meanwhile.
