# Which groups a starting host reads

A starting host dialled every group of the ledger, and again 8 s later. So a restart of the whole fleet cost hosts times groups, though a
host's tenants are nearly all in one group. It took 34 s for 1,000 hosts. That has not been measured again.

A host now reads the first group at once, and those of the names in its folders and saved heads. In the simulator, with 24 groups, one replica and one tenant,
a restart makes at most 3 dials in its first 2 s. The other groups follow one a second, from a random one on, and are not read a second time soon, since
a predecessor's last fence has landed by then. A group that anything else dials is read at once.

The disk is only a hint. A request for an unknown tenant and the removal of a copy already read that tenant's head for themselves, and the
check of saved heads already dialled only their groups.

| For a disk that names no tenant | Verdict |
|---|---|
| Work out the host's own group from the list of hosts | The list is incomplete while a fleet starts, so the guess moves. A moved tenant is outside it anyway |
| **Read every group at once** | It happens at a host's first start and after a disk is replaced, and those are the starts at which finding everything matters most |

The price is on an old disk. A tenant of a group that the disk does not point to, and that no client asks for, is found only when the group's turn
comes. A mirror may take it first, and it goes home later. `/health` does not wait for those groups.
