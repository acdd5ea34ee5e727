# One invariant for a full disk

**Whatever was admitted, a delete and its cleaning still fit on every holder.**

## The problem

Full disks had wedged three times, and each fix had answered one workload. The third was 19,000 of `MULTI; DEL old; SET new; EXEC`, or
45 s of stores through a mapping. Admission took any transaction with no net growth for one that makes room. But a value that is replaced
keeps its room until the cleaner empties its segment, and the cleaner leaves a segment that is eight ninths live. Evenly spread
replacements can so leave 11% of the data dead, and the reserve is 6% of a small disk and far less of a large one.

## The rule

The question is not whether a write grows, but whether it leaves anything that cleaning may never get back. Only a value with a frame of its
own does. A change to the tree's entries leaves dead nodes, and the reserve already holds the size of the tree.

So the disk has a **floor**, and no write may leave a value behind unless the floor stays free. Below it, only deletes are taken, with
the entries that they rewrite, such as a hash's header or a folder's inode.

| Option | Verdict |
|---|---|
| Refuse every transaction with a put | `HDEL`, a long `FLUSHDB` and every `rm` on a volume have one |
| Count each region's overdraft, and let the cleaner repay it | Not built. 2,000 regions each have an allowance, a restart renews it, and replacements would use up what deletes need |
| Admit a put that frees much more than it keeps | Not built. What it frees may be the thin kind, so the bound is a part of the data and not of the reserve |
| **A floor that follows from the free space alone** | It has no state, so it holds for all tenants together and through restarts |

## What the random workloads found

`any_workload.rs` fills cells of one to three small disks, tries four kinds of write that do not grow, with restarts and a foreign filler,
and then deletes everything. Each row is a separate fault.

| Fault | How it showed | Fix |
|---|---|---|
| Replacements use up the reserve | With the old admission and the other fixes, 3 seeds of 48 wedge | The floor |
| A mirror took other hosts' bytes until an eighth of its reserve was left, which is less than its own tenants' chores need | 4 seeds of 48 wedged on the released code, each with one disk nearly empty of room | It keeps half of what the ballast holds for its own tenants |
| A mirror's reserve knew only its own tenants. An owner made up for that, but only to four times the reserve, and its neighbours did not | 1 seed of 48: a tenant of short records on a mirror with small tenants | Heartbeats carry what a host's largest chore needs, and its cell keeps as much |
| The first fix for mirrors kept half of the whole ballast, most of which was there for the mirrored tenant | 1 seed of 120 | Only the host's own part counts |
| When a segment was larger than a chore's room, only the first victim could be. That was always the last checkpoint's own segment, so the cleaner went round for ever and moved nothing | Overwrites stopped after 5% of the keys | A victim may be large while half of the room is unspent |
| A store through a mapping cannot be refused, so at the floor it would wait for good | Overwrites stopped after 5% of the keys, at 3 segment sizes of 6 | While such a write waits, any dead byte is worth cleaning. All 6 then go on |

## Wrong guesses

- The first workloads did not reproduce the report at all. With checkpoints every 16 KiB, their lists of segments left a fifth of the
  disk dead and easy to clean, which hid the fault. A scaled-down test must scale what it cannot shrink, too.
- The stall of overwrites was first blamed on the limit of four fruitless rounds. Lifting it changed nothing, and was taken out again.

## What is left

If something else has taken all but the ballast, only 4 MiB lie above the floor. A volume's change [must fit in that](bugs/B1085-mapped-stores-stall-on-a-full-btrfs.md),
and so must the keys that its stores add. Past that the program waits until there is room. Deletes go on.
