# Cells

## The problem

A host's tenants were spread over the next six hosts of a ring. At the peak each message to a mirror then carried about one commit, and a
bare skeleton of the write path needed 4.2 to 4.5 packets a write. With three hosts that mirror one another it needed 1.9 to 2.2.

The ring needed no agreement, since each host chose its own peers. A cell does: three hosts must choose each other, with no master, and
keep that choice as others come and go.

## How hosts find their cells

| Option | Verdict |
|---|---|
| Divide the list of live hosts by name, with no memory (`abef49f`) | Right for a new fleet. One host that joins or dies shifts every cell after it |
| Read the cells off the tenants' fences | Nothing new is stored, but a host sees only its own tenants, so two cells cannot know that they chose one spare. A tenant that is moved to an empty host also drags that host into its old cell |
| Ask every host for its cell | At an upgrade every host asks every other: a million links for 1,000 hosts |
| Keep a roster in the ledger's log | Exact, but placement becomes a stored format, and somebody must decide each change |
| **Each host says its mirrors in the ledger's list of hosts** | Chosen. The list is already followed by its changes alone, and the cells are a pure function of it |

Only the first and the last were built. The others were set aside by argument.

The function must have one property: a host that settles on its result does not change that result. The unit tests check this after every
single host, and check that 300 fleets which start from random mirrors, and act on stale lists, come to rest. The list lives in a leader's memory.
After a restart of everything, each host starts from the hosts that hold more than half of its tenants. In a ring of six no host does, so an
upgraded fleet divides by name like a new one, with no code of its own for the upgrade.

## With no spare

A cell of two borrows one host. Merging three such pairs into two cells would even out the disks, and was rejected: when a machine of four
hosts dies and returns, its hosts would find no seats, and could not form a cell among themselves. Spreading the loan over several hosts would
bring back the six mirrors for that cell. So the borrowed host pays, with twice the copies.

## Cells against six mirrors

The simulator's clock, 12 hosts of 24 tiny tenants each and no spare, one host killed, three seeds. Six mirrors are the parent of `abef49f`.
The times for cells are at `abef49f`, with the same ledger, and the copies after the refill are at `557c274`.

| | Six mirrors | Cells |
|---|---|---|
| Sets of three hosts that hold all of some tenant | 145 | 4 |
| From the kill to the last takeover | 148 to 244 ms | 94 to 270 ms |
| Hosts that take tenants over | 6 | 2 |
| Most tenants on one host after that | 30 (+25%) | 36 (+50%) |
| From the kill to three whole copies of everything, with the wait of 20 s | 20.7 to 21.0 s | 21.2 to 21.4 s |
| Most copies that one host is sent | 14 | 72 |
| Most copies on one host after that | 92 | 144 |

The simulator charges nothing for processor time or bandwidth, so these times show only that the protocol is no slower. The counts show the real
price: one host takes in five times as much, so a refill of large tenants should take about five times as long. That, and the survivors' waits
under half as much load again, have not been measured on real machines.

## An upgrade

Nine hosts and 360 tenants with 30 MB, written by `c053320` and opened by `557c274`, under 900 writes a second. The copies went from 82 sets of
hosts to 3 between the 8th and the 25th second. No write failed, and the longest took 192 ms, against 117 ms in a later run at rest. This was
one run of a test build, on a busy machine.

Swapping one mirror at a time takes three fences and leaves two whole copies meanwhile. Adding the whole cell as holders, and then
swapping, takes two and never has fewer than three.

## Balance

The ring put a new host among six old ones, by its hash. By name, new hosts usually come together at the end, where no neighbour has anything to
give. So the list also carries each host's number of tenants, and a host under seven eighths of the mean is filled. Nothing pushes tenants off a
heavy host, or the heirs of a dead one would give one tenant each to fifty others.

## Wrong guesses

- A host first lost its seat after 15 s, just before its copies are rebuilt at 20 s. The cell had then not settled on the spare when the copies
  moved, and a host that returned at 21 s had them all moved back. It is now left out after 5 s, and the cell settles 10 s later.
- Letting the six nearest hosts give, the heavy ones first, left four old hosts untouched in a model of a fleet that doubled. While any host is
  heavy, now only those give.
- The list lags, and a mean that was too low had one host give until it owned 2 tenants beside a neighbour's 7.
- A disk was judged against all the neighbours. Of four, two are standbys that sync other commits, so a cell that had lost a member and whose
  disks were equally slow gave its tenants away.
