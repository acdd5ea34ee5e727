# Replacing a replica from a spare bundle

## The problem

Moving a replica meant editing the fleet file and running `init`, which needs `authority.toml`. That file is kept offline, so an outage waited for it. And a machine that came back had the same name and an equally good certificate as its replacement.
The two displaced each other for ever (R28), and `host revoke` takes only hosts.

## Options

| Option | Why not, or why |
|---|---|
| The administrator's credential issues a node's certificate | A stolen `admin.toml` could then make replicas, and so a majority that lies |
| The new machine reuses the old bundle, with `--advertise` | It works, and still does. Nothing can tell the two machines apart |
| A signed revocation in the log, as for hosts | The log needs a working group, and a starting replica needs its peers before it has any log. The fight happens exactly then. `init` also issues a new certificate whenever the layout changes, so one machine has many to revoke |
| **Spares with a rising serial** | Meeting the new machine is the revocation. It needs no quorum and no order, and the highest number wins wherever two nodes compare notes |

None of the others was built.

## What the choice forced

- **Serials count for each group.** A machine that takes one group has the certificate name of the replica that it takes from. With one number for each name, replacing either would shut out the other. Naming the machine in the certificate would have left
  the bundles of 0.5.0 ambiguous. All machines of one name draw on one counter, so a group that changes machines never meets a lower serial.
- **Only the services between members turn a dialler away.** A replica also dials the first group to say where it is, whether or not it runs that group.
- **The serial travels with the address.** Otherwise an old machine that hosts can reach, and its peers cannot, keeps advertising itself to them.
- **`replace` seals the spare again.** A spare's addresses age: by the third replacement it would know no living peer. Addresses are only hints and the command has the spare's platform key, so it puts in those of `admin.toml`.
- **`replace` asks the ledger for the newest serial,** for a second at most, since two operators may each have a copy of `spares/`.

## What it does not do

An old machine is shut out only once its replacement has started. A spare that is started by mistake displaces a healthy replica for good, which costs one disk, as any empty replacement does. A host that restarts knows only its bundle's addresses, so `init` must run before the
last original member of the first group moves. A spare's certificate for monitoring names the old address.

No rule rests on any of this, so it has no model. The stories in `checks/sim/tests/stories/replacements.rs` bring the old machine back after a power cut, beside a peer whose disk is from before the replacement.
