# Bugs found in the region

| Bug | How it was found | Fix | Regression test |
|---|---|---|---|
| A full disk stayed full for good. A chore frees nothing until it ends and may rewrite the whole tree first, which a fixed reserve cannot promise. Each retry then chose the same work | Filling a small disk, then deleting | The reserve and the ballast grow with the largest tree. One chore runs at a time on a full disk, and the one after a failure only folds | `a_disk_that_its_tenant_filled_still_reads_deletes_cleans_and_restarts`, `a_disk_that_the_host_filled_does_too` |
| The note's name was never synced, so after a power cut a mirror read everything again | Counting bytes read after a power cut | Sync the folder when the note is created | `a_restart_reads_only_what_came_after_the_note` |
| A commit could name an upload whose file the host had removed after it was synced. The tenant would have been healed or refused later, but the write should have failed | Reading the code | Every linked segment is opened by path at commit | `an_upload_whose_file_has_gone_is_not_committed` |
| Keys of over 1,333 bytes, written in falling order, added a level to the tree at every checkpoint: three entries split into two and one, so the next key split every level again. At level 256 the level's byte wrapped, a release build took the root for a leaf, and acknowledged keys were gone without an error (256 of 300 in the test). The Rust file API allows such names | Reading the code | A cut leaves two entries on each side, and the level cannot wrap | `long_keys_in_falling_order_leave_the_tree_shallow` |
| The choice of segments to clean read each one's size several times, while other threads appended to it. A sum underflowed, and the sort, whose keys could change under it, was allowed to panic | A rare failure of its test, in a debug build | Each size is read once | `threads_see_whole_transactions_while_everything_else_runs`, which does not force the race |
| A block that read as EIO was never healed, on an owner or a mirror. It was an I/O error, retried for good | A flipped bit on btrfs | Such a block reads as zeros, so it is damage like any other. Healing replaces it whole first, as a write to a part of it fails too. An only copy is never written that way, since the fault may pass | `bad_blocks.rs` |
| Deletes of short random records used up the reserve and freed nothing. A fold rewrote the whole tree before it gave a byte back, and nothing made deletes wait for it | Filling small disks, then deleting in batches | [region-runs.md](region-runs.md#a-full-disk) | `full_disk.rs` |
| A mirror took bytes until its disk was quite full, after which no delete could be mirrored and its own tenants could not clean | Reading the code, for the case above with three copies | A mirror tells its owners its room with each pong, and keeps an eighth of its reserve | `writes_stop_while_deletes_still_fit_on_the_mirrors` |
| A one-byte value was a slice of its commit or leaf, and an unread reply kept all of that in memory | A tenant that read no replies | Short values and keys are copied out | `a_short_value_keeps_nothing_larger_in_memory` |
