# Running tenants' Lua beside the fleet's key

## The problem

Locks, limiters and job queues are Lua scripts. A script is a stranger's program, and the enclave holds every tenant's key. It must also be one transaction, and a transaction's body
here is synchronous, may run several times, holds its tenant's lock, and usually runs on the thread that serves the whole host. [The manual](../docs/records.md#lua-scripts) says what was built.

## The runtime

Earlier trials had ruled out C Lua in the enclave, and Lua as Wasm, which took 740 µs for ten calls and needs clang. They favoured `rilua`, Lua 5.1 in Rust with checked handles: it
agreed with C Lua in 28 of 28 checks. One line can abort it, so it runs in a child process.

**The wrong guess was that 28 checks meant that it was right.** Over 200 written scripts agreed with Valkey too, as did four real libraries. Then came random programs, from the grammar in
`tests/clients/random_lua.py`:

| Runtime | Programs | Differ from Valkey 9.1 |
|---|---|---|
| `rilua` as it is | 4,000 | 353 |
| The same, without the forms that had shown most of those | 12,000 | 26 |
| With our code generator and ten functions mended, on a wider grammar | 150,000 | 17, and 239 in the sign of a zero or a NaN |

Most differences were in library functions, which can be wrapped. But three were [silent miscompilations](bugs/B288-the-lua-library-miscompiles.md), two of which showed once in 12,000 programs. So there might be more.

| Option | Why, or why not |
|---|---|
| Patch the library | Its code would have to be committed here, and only the faults that had been found would go |
| C Lua in the sandbox | Right by construction. But a flaw in it runs native code inside the enclave's machine, and tenants could no longer share a process. Not built |
| **Our own generator, from the library's tree to its bytecode** | A few hundred lines, since it does none of the peephole work in which the faults seem to lie. It costs a few more moves |

Ours had a fault too, which a written case found: a method's name in a register, in a function with over 256 constants, was overwritten before it was read. A seventh of the random programs now begin
with many constants. The eight shortest of the last 17 differences were read. They come from `%`, which the library's machine computes with a fused multiply-add; from `%s`, which takes any value; from C's taking the constants 0 and -0 for
the same; and from an overflow in `tonumber`.

The library's collector is incremental, and much of it takes a collected string for an empty one. A missing write barrier would thus be a wrong answer. So collections are whole, and a test runs each script
with a collection at every instruction.

## One process for each tenant, or a few for all

An idle sandbox has 1.9 MiB of its own, and must be charged for what it may grow to. At 16 MiB each, 133 tenants would need five times a host's pool, and a host may have 2,000. So tenants share a few, each with a Lua
state of its own. One state for all, as Valkey has for its users, would make every slip in the read-only tables a leak between tenants.

Sharing lets one tenant kill a process in which others have compiled their scripts. So that tenant is kept apart afterwards, at its own cost, and the pool keeps one to spare. A sandbox can also die through no
fault of its script's. So a death is an error only in a fresh sandbox, and that second try is also the one that gets more memory.

## Not holding up the host

| Option | Why, or why not |
|---|---|
| Every script as long work, on another thread | Simple. But those threads are few, so each script would wait up to 0.1 s for a greedy neighbour's turn |
| Run the script outside any transaction, and check its reads at the end | A queue's scripts all touch the same keys, so they would keep undoing one another |
| **Count the wait as work** | The script gets the same slice of 2 ms as any transaction, and starts again as long work after it. The committer waits no longer for the lock than it could before |

Work is otherwise counted and never timed. Fuel would keep that, but one `string.find` can run for minutes on no fuel. A busy machine can now send a short script the long way, which costs only time. The
simulator runs no scripts.

A script that is given up must not run on unpaid. It looks for the order to stop every thousand instructions. If it has not answered in 250 µs, it gets `SIGSTOP`, and runs again only while a transaction of its tenant's waits for it.

Four tenants with four connections each then sent one request again and again, while a neighbour sent scripts one at a time for 5 s. The whole fleet had two busy cores and no delay. The neighbour got no error,
and the host never had more than six sandboxes.

| The four send | The neighbour's p50, ms | p99 |
|---|---|---|
| Nothing | 1.5 | 7 |
| `MGET` of 50,000 keys, for comparison | 2.4 | 32 |
| An endless loop | 1.5 | 11 |
| An endless match | 1.5 | 15 |
| A string that doubles until the sandbox dies | 1.5 | 66 |

The limit of 1 s is on the host's clock. So a host that stalls or races its clock can fail any script with `ERR`. The script has then had no effect, as the error says. django-redis would take it for an overflow and lose increments, so its script is told `LOADING`.

## The cost of a call

A call crosses between two processes twice, and the tenant's other transactions wait meanwhile. Calls travel through rings in shared memory, and each end spins for up to 50 µs before it sleeps, unless
the other was last seen on its own core. A call whose result is dropped, outside any `pcall`, is not waited for at all: an error in it would end the script, and the enclave can do that by itself.

A trial ran each script 20,000 times through a real sandbox, with every call answered at once. The table has the middle one of three medians, in µs. It is the tests' build on a busy machine, so read only the ratios.

| The two ends | No call | Ten calls, results used | Ten calls, results dropped |
|---|---|---|---|
| On two cores, sleeping at once | 19 | 210 | 22 |
| On two cores, spinning | 2.6 | 23 | 11 |
| Left to the scheduler, with no core idle, sleeping at once | 7.0 | 75 | 24 |
| The same, spinning | 7.1 | 78 | 23 |

So spinning gains ninefold where there is a core for it, and costs nothing where there is not. Not waiting gains twofold with spinning, and more without. A call that is waited for costs 2 µs at best,
about what a small command does, and 7 µs on a host with no idle core.

## Loaded scripts are stored

Valkey forgets its scripts when it restarts, but then its connections break too. Here a connection outlasts its owner, and ioredis sends `EVALSHA` for any script that it has once sent on that
connection. Keeping texts at the client's host would fail as soon as a pool's connections led to different hosts. Stored, they cost one lookup for each `EVALSHA`, or two.
