# The weather check

## The problem

The earlier records had a perfect path to the ledger and quick disks. None had `keelbox connect`, reloads, limits or keys for holders, whose own tests take them one at a time.
`tests/independent/weather.py` plays them together. It was written from the manual, by a model that wrote none of the product. [The runs](runs-of-the-checks.md#the-weather-check) are with the others.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| How is the order of writes known? | Every write of a tenant pushes its id on one list, whether it is bare, a script, a transaction or a blocking move | A key for each client. The promise of `keelbox connect` is about two connections, so it needs one order |
| How are packets lost? | The benchmarks' wide-area path and nftables, below TCP | `keelbox delay`, which loses nothing. This kernel has no netem |
| How is a write made late? | A balancer holds a connection's bytes and its close, while new connections pass. Clients also close amid writes | Only pausing hosts, which holds the later write too |
| How is a disk slow? | Its syncs wait in turn, on an ext4 image that a power cut shuts down unflushed | The benchmarks' modelled volume, which needs a process for each of ten disks. So reads are never slow here |
| How is a host starved? | It is stopped for 80 ms in every 100. It then reports that it is short of processor time | A control group, which would outlive a run that is killed |

## Whether it can fail

The checker must object to 34 planted lies, each by the rule that the lie names. That tests the checker, and not whether the faults are sharp enough.
So clients that go straight to the hosts abandon writes too, and the checker counts those that land after a later write, which nothing forbids. In one run of 560 s there were 277, and none through `keelbox connect`.

## What it found

- [B2700](bugs/B2700-an-old-landmark-refuses-tenants.md), a refusal that loses nothing. It needed two faults that were minutes apart, so a snapshot now lasts from the start of a run. When the check brings that case about, it says so, reinstates, and still requires every write.
- While a group does not answer, `status --json` gives its tenants `readers: null`. The manual gives that one meaning, that every host can open the tenant. The checker leaves such rows out.
- Two replicas of three, whose syncs took 200 ms each and could not overlap, kept handing the lead on after a loss of the ledger. For two minutes one group's tenants could not boot, and `reinstate` failed. No promise covers that, and it was not tried alone.
  Weather now ends after 20 s, so that an operator's steps can finish.

Two objections were the checker's own mistakes. One `EXECABORT` was a limited tenant's, whose queued commands may be refused, so the record now keeps a transaction's first error.
And a `keelbox connect` whose secret had been revoked closed two connections as it exited, as the manual says that it does.

## What it leaves out

- Whether a host that never held a tenant could open it. It checks only that `readers` has the owner, that a revoked host leaves them, and that no disk, log or archive has a value or a secret as plain text.
- Full disks, wrong clocks and twin replicas, which `local_faults.py` has.
- UDP. One weather drops it, but the nodes sent none when this was written.
- A long read that gets `FENCED` through `keelbox connect` is allowed at any length, since the record cannot tell how long its reply would have been.
