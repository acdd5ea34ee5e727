# One pipeline for a generation's commits

## The problem

A commit was tracked in a list for each stage. `unpublished` and `sealed` lay under the gate's lock, the pipeline had four more in the committer, and `batches` and `syncs` lay beside the I/O. Rules that decide safety were in the shell too:
when a late answer counts, when a denied write may be told so, and when a generation ends. The chain's model could call only the gate, and made its own anchors. No test ran requests and the committer on threads.

## The design

[The manual](../docs/internals/write-path.md#the-committer) has it. `Pipeline` has one ring, by commit number, and five marks that only advance. `Shared` is its one lock, and wakes whoever a change decides for.
The chain's model now seals, anchors, checks and judges through `Pipeline`. It gives it two verdicts only, so successors' fences, deadlines and voids rest on unit tests and the simulator.

| For one write alone in its commit, by reading | Before | Now |
|---|---|---|
| Takings of the generation's lock by the request | 4 | 4 |
| By the committer | 10 | 5 |
| Turns at sealing, each with the region's lock, for a read | 1 | 0 |
| Allocations in order to wait at the gate | A list for each commit or check | None, while four or fewer wait |

The syncs and messages in `checks/sim/tests/costs.rs` are the same to three decimals. **The processor time that this saves was not measured by itself,** since no switch can turn it off. [With all the changes together](small-writes-beside-0.8.0.md), a write at the peak costs no less than in 0.8.0.

## Choices

- **The tally stays in `mirror`.** It counts ranges of bytes for each holder, and comparing, catching up and bulk transfers use it from other tasks. Under the pipeline's lock they would hold up requests.
  So its list of commits that are not yet durable remains, beside the ring.
- **Nothing is signed under the lock.** `anchor` gives back a `Signer` if it has no signature that fits, and is called again.
- **A commit stays in the ring until this host has synced it,** though two mirrors may have released it. Two counters would take less room behind a hung disk. But syncs end in any order, so counters either notice a hang late, or take a steadily slow disk for hung.
- **A generation has two signals,** one for work and one for checks, so that a read asks for no turn at sealing.

## The tests of interleavings

`crates/commit/src/shared/tests.rs` runs requests, a drain, a pause, a failure, a long transaction and two changes of committer under `shuttle`, 2,000 schedules each. The pipeline, its lock and the signals are the real ones.
The committer's loop is a stand-in, since the real one needs a disk and a ledger. The simulator runs that, on one thread.

Six faults were planted, and 1,000 evenly random schedules caught four. They missed [B1328](bugs/B1328-move-stalls-behind-a-transaction.md) itself, which needs one thread to stand still while another takes many steps.
So the other 1,000 give the threads priorities (PCT, of depth 3), and three tests then catch it. The sixth fault, a drain that ignores running transactions, was hidden by `has_stopped`, which counts them too.

## One signature for a tick: not built

`perf` on an owner of 0.8.0 at the peak, for 2 s on a busy machine:

| Part | Share of the samples, % |
|---|---|
| The kernel | 38 |
| Of which, sending on sockets | 15 |
| The allocator | 3.2 |
| Copies | 2.9 |
| AES-GCM, for TLS and commits | 2.9 |
| The committer's shell; `commit`; the ledger's client | 2.6; 1.7; 2.1 |
| **Ed25519, with its SHA-512** | **1.8** |
| BLAKE3 | 0.7 |

No function of ours has over 1.6%. A tick at the peak has two or three commits, so one signature would save about 1%. At 15,000 writes a second, an earlier trial with no signatures at all saved 5 to 7%.

Against that, each tenant's anchors are signed by its own key, which its receipts are checked with. One signature over many tenants needs a key of the host's, named in each fence, and a path of hashes in each anchor.
With 50 commits in a tick that is six hashes, or 192 bytes more on an anchor of about 210. Every witness would receive, write and keep those, and the witnesses' links are the scarcer thing. So the format stays.

The profile is as flat elsewhere, and the cost is in messages and wake-ups. Only one copy was cut: a commit for which its tick has no room is no longer packed as cargo first.
