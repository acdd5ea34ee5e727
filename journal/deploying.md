# Restores through the API, and the files to deploy

The trial of a hosting service found no way for a portal to offer a restore, and nothing to deploy. The options were weighed by argument, and none was timed.

## Restores

| Question | Chosen | Rejected |
|---|---|---|
| Who names the archive | The API's process | A URL in the request would have the process read any folder or bucket that it can, with its own keys |
| Whose points a name has | The last tenant's, or those of an `id` | The command lists every tenant of the name. A portal would show a new customer an old one's, and offer its data |
| A repeat | Its mark covers `at` as typed, and `id`. It is looked for before the archive is read | With the chosen point in the mark, a repeat of "the newest" would be another request as soon as a new point came |
| The point's time in a repeat | `null` | No fence has it, and the point that would be chosen now may be another |
| Pages of tenants | `limit` and `after`, with the next page in `Link` | An object in place of the list would break today's callers. An offset skips a tenant when an earlier one is deleted |

A page still reads the whole fleet. The ledger could give its heads in pages, but a host reports all its tenants at once, and any host may be the only one to know of a refused tenant. Cheap pages need a new order.

## The balancer

`/health` is 503 for a drained host, and for every host while one ledger group is out. HAProxy's usual check takes that for death.

| Check | Verdict |
|---|---|
| Only that the port answers | A host that is cut off from the ledger goes on getting clients |
| `/health`, closing a failed host's connections | A drain breaks connections that work, and one group's outage shuts out every tenant |
| `/health`, closing none | A frozen host's clients wait for ever |
| **A 503 only stops new connections, and silence closes all.** With no host well, any that runs is used | Chosen. The hosts are listed twice |

The test has a real HAProxy 2.6 through a kill, a drain, a freeze and the loss of the ledger. The checks are not hurried, since a false death closes every connection of a busy host.

## The units

A run's unit stays down after status 75. Started again, it would take its volume back from the run that replaced it, and that one's unit would do the same. `--restart` covers lost answers, and yields to another run.
Each run has a user of its own, as a program reads all that its user can. A dynamic user would not do, since the volume's files keep their owner.

The tests run each unit's command line, and `systemd-analyze verify` reads the rest. The units were also started once by systemd 252 itself, on Linux 6.12 under `scripts/test-kernel`, with the guide's users and folders.
That found what neither check could: a stopped run's unit was marked as failed, since a program that dies of SIGTERM gives 143.
