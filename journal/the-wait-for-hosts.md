# A group that has started waits for its hosts

## The problem

The manual said that one host which has heard a lost entry is enough. [The forcing of a noticed rewind](noticed-rewinds.md) made that true only from the moment at which such a host had been judged. Until then the old ledger served everybody else
([B3029](bugs/B3029-an-old-owner-outran-the-forcing.md)), and a host with no link to the group was never judged at all ([B3030](bugs/B3030-a-host-told-only-the-groups-that-it-attended.md)).
The model had the same blind spot: its property began "once a host that knows has been answered".

## When to wait

| Option | Verdict |
|---|---|
| Hold every link while any landmark is being judged | It loses to a host whose link is a few milliseconds slower |
| Wait after every election | An election would cost a dead host's wait, and hosts can cause elections |
| Always wait a fixed time after most replicas start | It needs no list of hosts, but every power cut costs all of it. Rejected at first, and [built later](#why-it-never-ends-early), on top of the last row |
| A new record that says the wait is over | It needs level 10, so it would protect nobody until `upgrade finish` |
| **Withhold the muster** | Built. The log already names the members' starts, and a group cannot go back while most of those run on. So a leader names new starts only once it has heard the hosts, and each replica holds its links until the log names a majority of the present ones. Nothing new is sent or stored |

The limit is 3 s, which is also the grace that a new leader gives hosts before it calls one silent. So a dead owner's tenants would not have moved any sooner.
Followers count that time too, because the usual leader often takes over just after a start.

At first the wait ended once every known host was judged, or the group was forced, or the operator had named the hosts ([B3031](bugs/B3031-an-empty-host-ended-the-roll-call.md)).

I nearly counted a host as judged on its first message. Its links open before it has read `heads`, so that message was empty. It now sends none until it has read the file.

## Reaching every group

| Option | Verdict |
|---|---|
| Dial the other groups when the first one restarts | A group on its own machines can go back alone |
| Hosts that attend the group wake the others | The only one that attends may be the old owner, which is cut off from them |
| Attend every group | Ten probes a second to each leader, and one to each follower |
| One link, to the leader | Each election would cost every host three handshakes |
| **Keep the links, and probe seldom** | Built. One probe a second to the leader, and one in 5 s to each follower. No follower starts again with the rest while the leader runs on, so the leader's silence is enough to tell |

On the ledger's test network, an idle host sends and receives 119 bytes a second for a group that it watches, and 990 for one that it attends. By count, 300 hosts that watch all three other groups of a default fleet add 1,260 probes a second, and as many answers.
Attending those would add 10,800. A host with a few dozen tenants attends all four groups anyway, and adds nothing.

A watching host's word on which replicas it can reach is not counted, or idle hosts could outvote those with tenants on who leads.

The rule was first put as "every host that the group or any judged host knows". With every host watching, the second part needs no message: a judged host that knows of a host which the group has lost has itself heard a lost entry, and forces the group.
I thought that this covered every newcomer, unless the others crashed within seconds of its first start. It does not: if they have gone back too, or have been down since, nobody who is judged knows of it ([B3290](bugs/B3290-the-wait-misses-a-host-that-joined-since.md)).

## Why it never ends early

Take two histories. In one, the whole fleet loses power and comes back. In the other, the ledger and those hosts come back on copies, and one more host, which joined after the copies, arrives 2.9 s later. Until then every disk and message is the same. So whatever answers sooner in the first answers wrongly in the second.
Only something that no copy has can tell them apart:

| Option | Verdict |
|---|---|
| A known host whose process has run on vouches for the group | It may have been cut off since the copy. To it, that looks like the ledger's outage |
| A newcomer is served only once a known host has heard of it | A fleet whose hosts have all died could take no new one without an operator. And a power cut leaves no such process |
| A newcomer waits 5 s, and a log whose last entry is younger than that needs no wait | Whole, but it trusts the replicas' wall clocks, which a restored machine brings back too. It adds two timers, and helps only an outage of under 5 s. Machines take longer to boot |
| Count the 3 s from the replicas' start | It gains only the election, and takes that from the hosts |
| **Always wait** | Built. It removes the set of judged hosts, both flags and `Gathering` |

The outage is 3 s longer. A request that arrives once the replicas run is only delayed. One that has already waited over a second runs out of time, as it would have in any longer outage. By the argument above, no whole fix spares it.

A new group is spared. It has no tenant to serve wrongly, and every test begins with one.

I meant to spare a survivor's restart too, in a group of three with one member excused, by counting that member as running on. It changed nothing: the other survivor then starts again by itself, since no peer would remember if it had been replaced.
That is also why its process cannot vouch for the group. It may be an old machine that was cut off, while its replacement committed entries with a peer whose disk has now gone back. So that restart waits too, and its group answers after 3.4 s, where it took under 1 s.

The simulator's storms lose those 3 s too. Its first 24 seeds with blocking pops checked 1,607 pops before, and 1,202 after. That test now plays twice the seeds for the same least number. Lengthening a storm by each wait would give the rest back, and was not built.

## The model

`noticing` now has the wait, links that a host leaves, a file that is unread and later mended, the loss of every disk, and several landmarks for a host. It calls `Landmarks`.
It refutes five more shortcuts, which are B3029, B3030, B3031, B3036 and B2700. It missed B3290, because it waited only where the ledger knew both hosts. It now refutes that too.

It has commits, whose anchors no landmark shows. It finds the old owner's acknowledged write of B3029, and that a check after a forcing must ask the holders. It has no followers, so B3292 is to it the same as B3030.
