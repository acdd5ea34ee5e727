# A review of riding, and of the tests that changed beside it

A model that wrote none of the code held [riding](../docs/internals/witnesses.md#cargo) against R41, R30, R31 and R32, and read the tests that changed after `b112d516`. A verdict comes from reading, unless it gives a result.

## Riding

It read the pipeline and the gate, the pipe, the witness's rows and files, the replicated state, collections and the boot. It found no lost write, false word, false "not applied", read of something undurable, unbounded cargo or panic.
It found one outage, [B370](bugs/B370-old-cargo-stops-healing.md). It did not read the trail's files or the audit.

Two things hold only narrowly:

- When a fence turns an early row into a row, `Witness::advance` marks that as being in the present lap's file. That is true only because a start writes its first frame before Raft applies anything, and ends no lap until it is a witness.
- Inherited cargo counts towards a group's 24 MiB until its tenant writes again. Enough tenants that crashed and then fell idle would turn riding off for their group. That costs only speed.

## Tests that were looser

| Test | What it had lost | Now |
|---|---|---|
| `an_unfinished_flush_takes_no_rust_write_with_it` | Nothing finished a flush that 0.5.0 had begun. A slip there would hide later writes at the next boot | A second test finishes one, and boots again |
| Batched holders, in `trips.rs` (`e7c20eaa`) | It bounded the longest wait by 110 ms, and then only the median | The longest is 113 ms even on steady disks, so the first limit is missed. It is bounded by 125 ms, beside the median |
| django-redis's "no Lua" | Other scripts rightly run now, but the cases with wrong counts of keys and arguments went too | Those are back |
| `test_redis_py` | The refusal of a missing feature, which names the way out | Back, with `FCALL` |
| The backlog over slow links (B83, B175) | One round where B83's had three, for a bug that showed in three tries of five. Stand-ins write, and no tenant boots behind the backlog | Left. It does demand that the backlog reaches the log, which it did not |
| The model's held anchor (`f7c9cd5a`) | A power cut with four anchors | Left. Only the smaller bounds can show the flaw that needs a power cut (`631ad3ef`) |

## Tests that are as strict

| Test | Why |
|---|---|
| B233 | Stricter: it compares the whole reply, and tries the new limit |
| A large flush, in `test_hashes.py` and `test_collections.py` | The keys must still go at once. Only the bytes may take time, and must reach the exact figure |
| `test_against_valkey.py` | It has more commands. Only the new `SWAPDB` drops watches, and `test_databases.py` pins that difference |
| The greedy tenant's scripts | They are only added. A seed now draws other forms than before |
| `a_start_on_a_disk_from_before_the_close` | Its head reads bring on the snapshot that it needs, and it must still catch its planted bug |
| The ledger store's damage tests | They skip only the two new notes, which hold no data. The power cuts must now leave every synced anchor on the trail |
| `NewestBySlot` | It is new. A unit test catches it in the product's code, and the model in its own. No simulated story does |
| The witnesses' model (`db5630b5`) | It drops only a state that those bounds cannot reach. The property of late anchors is stricter |
| `copying_stops_when_a_host_is_back` | It asserts that a copy had begun, and that under two fifths of the data moved |
| B256 | A story of the outage replaces a test that was expected to fail. Without the fix it fails by only 147 ms, so it could lose its power unnoticed |
| Placement's unit tests | All the others moved with their code |
| The old relay's tests | Each has a counterpart by subject in `conversation/tests.rs` or `test_pipelines_moved.py`. Their cases were not compared one by one |
| Steady disks in `trips.rs` (`1a393cc8`) | The counts are the same, and stalls are not their subject. But the move that it avoids looks like [B312](bugs/B312-a-sound-disk-passes-for-slow.md) |
| Writes that no mirror takes (B73) | The old tests run whole where nothing rides. The new one allows only true pairs of a reply and a read |
| Rewound ledgers (`146633d6`, `aa7339ab`) | They lose a fence too, and a new story checks the repair of lost anchors |
| The ledger's storm and witness loop | The storm keeps its seeds and gains riders. The waits and sizes follow from rows and from whole anchors on the wire |
| A login inside `MULTI` (B323), and errors under `--json` (B359) | They follow the new behaviour, and assert as much |
