# A flood of logins

## The problem

`keelbox hostile --seed 3064136364 --copies 3 --duration 60s --only greedy --rate 300 --tenants 4` failed at each play: a neighbour's new
connections timed out after 3 s. Three designs had not cured it. They put new tasks first, closed the oldest stranger, and accepted no faster than
logins ran. All three changed the order among strangers.

Every figure here is from a busy machine, with a load of 35 to 115 on 32 cores, and enclaves of two threads.

## The cause

The episode that failed had no strangers in it. Six tenants opened 3,966 connections with the right secrets, from the neighbour's own address.
Nothing tells those apart before the handshake, so order cannot help. The wait is the crowd's size, times the cost of a login, over the door's part of
the processor. Three things made that large.

| Fault | Change |
|---|---|
| Strangers were one tenant, so beside six busy ones they had a seventh of the time | A new connection's time is divided by the number of tenants that wait, which gives the door half |
| The door started 64 logins and waited for all of them. Its queue then ran dry, and an idle tenant may not save time up | Two turns of 32 are under way at once |
| A connection kept its head start for 16 polls, whatever it did in them. One that had logged in ran its first requests in a stranger's slice, and one that had been refused could fill 16 slices | It yields once admitted. It loses the head start when it fills a slice, or has sent 96 KiB |

With only the first change the seed still failed, with 8 errors against 16. The other two went in together, so their parts are not known. With all three
the door took about 1,500 connections a second, and the last of the crowd waited about 2.3 s. That is within the check's 3 s, and not by much.

By reading, the queue could also collapse. Once its wait passed the clients' patience, each handshake was made for a client that had gone and had
queued again. The door now reads the greeting, and looks for the end of the stream before it answers.

## Sources

A real flood comes from other addresses than the neighbour's, and that can be cured outright. Connections are accepted at once into a lobby, where
sources take turns, and the strangers' budget closes a connection of the source that holds the most. Before, about 3,000 idle sockets from anywhere closed a
login that was under way. The host can lie about addresses, but it can also just drop the connection.

## Thought through, and not built

| Option | Fault |
|---|---|
| Fairness by the tenant that a login names | The name comes after the handshake, which is the cost |
| Newest first, once the oldest has waited a second | It cures one burst. Under a steady flood that reconnects, the buried time out and land on top, so a neighbour is sometimes buried for good, where first come first served would have served it in time |
| Refund a login's time once it succeeds | The door's clock would stand still, and a quiet tenant's second request would wait for the whole crowd |
| Give the door three quarters | More margin for this check, but anyone without a secret could take three quarters from the tenants |

## "Booted again" was the check's fault

In the run that was read, the guest's owner replaced one of its mirrors 11 s after the fleet began, and let the old one go 0.3 s later. Two other tenants did the
same, and no host warned of anything. That fits placement evening out the hosts, which began after 10 s, since the check had put seven tenants on one of them.
Placement no longer does that, but a moved tenant's copies now follow it into its owner's cell. Each change of holders is a fence, and the
check compared generations. It now subtracts the changes of holders that the owners logged, except for replacements of a mirror, which a frozen host can cause.
It also requires the same host, which it did not before.
