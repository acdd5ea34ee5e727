# R19 on openraft

`recovery.rs` is the rule as a plain state machine. Fitting it to a library that trusts its disk took these decisions.

**The report counts unsynced entries.** A leader sends an entry before it has synced it. If a follower acknowledged it,
lost its disk and was told only the leader's synced log, the leader could still count that acknowledgement and commit an
entry that lies above the follower's floor.

**Asking again only lowers the floor.** The first version replaced the floor with each round's result. A round that ends
just as a leader comes back would raise it to an entry that only that leader has, and the leader's death would then block
an election that is safe. Each round's result covers all that the replica forgot, so the lower one does too.

**Formatting writes a snapshot, and the log holds no membership.** `Raft::initialize` is never called, so no path leads
from an empty disk to a group. A replica with no snapshot belongs to no group until a leader sends it one.

**Damage is rewinding.** Reading stops at the first bad frame and drops the rest, so no second recovery path exists. A
test flips each byte of each file, and checks that what is left is a prefix. One frame for each sync lets a group of one
replica tell damage from a torn tail: an intact frame after a bad one cannot come from a power cut.

**The tail is written again at each start.** After a failed sync Linux serves bytes that it will never write. A replica
that read them back and acknowledged them would have lied.

**Starts have ids.** R19 assumes that the old process is dead. An operator who moves a replica may start the new one
first, and two processes would then vote as one member. A peer that answers a start's first question stops talking to all
other starts of that replica, and checks again before each reply leaves, since an entry may be accepted between the two.
To the group, each switch is a restart on an old disk. This is argued, and tested with two live processes; it is not part of
R19's rule. The argument was wrong: see [a replica that runs beside its replacement](ledger-twins.md).

A surprise: with the planted bug that skips R19, nothing was lost at first. The replica never introduced itself, so its
peers shut it out. The planted bug now switches both off.
