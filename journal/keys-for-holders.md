# Keys only for holders

## The problem

Every enclave had one fleet key, which opened every tenant for ever. One leaked platform key was the whole fleet's data, and revoking its host took nothing back.
The first design had a box for each holder in each fence, with no key service. It was made by reading, and this page says where building it led elsewhere. [Keys](../docs/internals/keys.md) has the result.

Two holes had to be closed first, since either would have given a leaked host the keys anyway, or spoiled tenants that it never held.

| Hole | Now | Not chosen |
|---|---|---|
| The ledger checked neither an anchor's sender nor its signature | A witness's row has its owner's name as one word, and compares it with the link's. That is one hash for each message, and no further fetch from memory | Checking signatures, which costs tens of microseconds for each anchor |
| Any enclave could send `HandOver` | The owner wants an operator's signature on the tenant, the host and the generation | Having the command tell the owner itself. It may reach only the target |

One gap is left in the first. The leader checks an anchor against the head that it has applied, so it passes one whose fence is still on its way. Only a replica could know that fence's hash in time.

## Where the hosts' keys come from

`init` gives a host a new certificate and key whenever its bundle changes, and a backed-up `authority.toml` of 0.8.0 must still recover everything.

| Option | Verdict |
|---|---|
| Turn the Ed25519 key of a host's certificate into an X25519 key | 0.8.0's bundles would have needed nothing. But each new bundle would have lost every box, and the library has no such call |
| Random keys, kept in `authority.toml` | An older copy of that file would lack them. That is the loss that must never happen |
| **Derive them, and the recovery key, from the key that signs the links' certificates** | It is the one secret that every copy of the file has, and that no bundle has had |

The price falls on erasure: the first recovery key cannot be destroyed without replacing that signing key.

## Bundles with no key of their own

| Option | Verdict |
|---|---|
| `upgrade finish` demands new bundles | It breaks the documented upgrade, and needs the offline file for it |
| Such a host holds no tenant that has boxes | A new tenant could be left with no mirror |
| **Its box is made for the fleet's key, and the fence says so for good** | Nothing stops working, and `readers` shows the cost |

A box for a host's own key never gives way to one for the fleet's. Otherwise a machine could open its tenants to every leaked bundle by starting its enclave with an old one.

## The fence

The boxes lie inside `sealed_key`, whose first byte was already a version. So no record's format changed, and nothing that only passes a descriptor on knows of them.

| Proof that the fleet made a key | Bytes in each fence | Verdict |
|---|---|---|
| A tag under the fleet's key | 16 | As strong as before, but it names no host, and dies with that key |
| A signature with the host's certificate | about 600, by estimate | Every saved or shown head repeats its fence |
| **A signature, with a bare key that the authority has endorsed** | about 170 | Anyone with the authority's certificate can check it, for ever |

## What the first design had missed

| Found | What was done |
|---|---|
| Anyone can make a box, and the log is replayed with no head. A machine could have forged a log entry with a key of its own, and the store keeps one folder for each id, with the first key that it is given | The log has the key under the host's symmetric key, and not in a box. An id keeps the first key that a process sees it with |
| A replay drops what it cannot open. A disk that is handed over, swapped, or started with an old bundle would have lost its newest commits | Such a file is kept whole, and replayed when the key comes |
| A host that has left a tenant needs the key to examine its copy, before it may remove that | The last four to leave keep their boxes. A copy with no key stays until the tenant is deleted or an operator discards it |
| Hosts remember heads of tenants that they do not hold, under a tag from the tenant's key | Those tags are under the fleet's key. Under the host's, a disk could not be handed over |
| A clone's host is often no holder, and `--host` may name any | Keys can be lent: in memory, for one order. The same serves a restore's spare mirror and the recovery key |

A loan gives the builder the source's whole key. Lending only the keys of one version's segments would be tighter, and needs a folder that is opened without the tenant's key.

## What it costs

These are from a `dev` build on a busy machine, as the quickest of 20 batches of 50. They give only the order of size.

| | |
|---|---|
| A sealed key, with three holders and one past holder, whose names have one letter | 537 B, where it was 81 |
| Making a box | 67 µs |
| Opening one, with both of its maker's signatures | 181 µs. A restart skips those two for the heads that it has saved |
| A key that is open already | 48 ns |
| A fence that only copies its boxes | 3.5 µs |

Boxes at first made a restart more than twice as slow. [Known fences](known-fences.md) has the cause and the cure, after which it is quicker than before them.
Smaller boxes would not have done: one fresh key for all of a creation's boxes, and a tag for the maker, would still leave about 250 B.

They also failed three tests of a write's costs, though they add nothing to a write. [Those measured a fault of the simulator](costs-and-idle-clocks.md).

## Merging it

Its first form made a simulated restart over twice as slow, so it waited as a patch until that was mended and checked. A model that had not written it read it, and found no way to lose a key.
A lost fleet's tenant came back from the archive with only the `authority.toml` of 0.8.0.

| Test | What happened | Verdict |
|---|---|---|
| `no_host_revives_a_revoked_operator` | It expected each of four hosts to tell an operator a tenant's secret. One is no holder, and answered that it lacks the key | The test was wrong. A holder must tell, and another host must get as far as the key. After the revocation neither may happen, so a host with no key is still judged |
| `a_copy_whose_sync_failed_in_healing_is_healed_once_that_shows` | It waits 32 s, where it waited 10 | Only the mirror's scrub can find that damage, and [it begins after 10 to 30 s](../docs/internals/mirrors.md#the-scrub). The old wait passed only on schedules with no damage |
| `a_killed_host_is_replaced_without_waiting_for_a_timeout` | It lost its random stalls, and half its limit | It asks whether a timeout is waited for, and 200 ms rules out more of them than 400 did. The random seeds still fail over under stalls |

## What is left

- A process keeps a deleted tenant's key until it ends. Erasure must change that.
- A log file that another host's key locks stays while one of its tenants' keys has not come, even if that tenant is deleted. It costs only space.
- A lying host that shows a false head first pins that id's key in another host's process, which then cannot hold the tenant until it restarts.
- Hosts still show each other whole heads, which doubles those bytes in a restart.
- One simulated failover, straight after its tenants' creation, took 948 ms against 708 before. That was not traced. Settled ones are no slower.
- The limit of 5% on a write, a failover and a restart has been checked only in the simulator, which charges nothing for cryptography.

## A rekey, modelled

[The model](../checks/model/src/rekey.rs) has an owner, its clone and a mirror that race to fence, and a ledger that may be forced once. With three fences and two commits it has 8.3 million states, and none loses a commit,
leaves one that the head cannot open, or writes under the leaked key after a rekey has been reported. It holds none of the product's code, since no rekey is built. That search takes minutes, so the tests use smaller ones.

| Rule | Without it |
|---|---|
| A holder counts for a new key only once it has synced that fence | A forced ledger takes an acknowledged commit for a torn tail |
| The command reports a rekey only once the holders have synced it | A fence that was on its way lands in the forced ledger, with the leaked key |
| A fence that lost its slot takes its keys from the winner | The winner's commits no longer open |
| A takeover copies the keys of the newest head, and not of the one that it holds | The leaked key comes back |
| A reinstatement always makes a new key | It brings back the leaked key, from a branch that was before the rekey |
| It takes the earlier keys from the branch that it keeps, and not from the ledger's | That branch's commits no longer open |

A rekey needs these changes to what is built. `Boxes` gets the earlier keys, sealed under the new one, and secrets stay under the key that sealed them, so their bytes still compare. `Head::admits` lets one kind of fence change the public key.
An id keeps its first key in a process, and must then follow that fence. A recipient's id in each box, and the list of recovery boxes, already leave room for epochs, and a tombstone for erasure has both lists empty.
