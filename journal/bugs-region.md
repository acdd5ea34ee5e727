# Bugs found in the region

| Bug | How it was found | Fix | Regression test |
|---|---|---|---|
| A full disk stayed full for good. A chore frees nothing until it ends and may rewrite the whole tree first, which a fixed reserve cannot promise. Each retry then chose the same work | Filling a small disk, then deleting | The reserve and the ballast grow with the largest tree. One chore runs at a time on a full disk, and the one after a failure only folds | `a_disk_that_its_tenant_filled_still_reads_deletes_cleans_and_restarts`, `a_disk_that_the_host_filled_does_too` |
| The note's name was never synced, so after a power cut a mirror read everything again | Counting bytes read after a power cut | Sync the folder when the note is created | `a_restart_reads_only_what_came_after_the_note` |
| A commit could name an upload whose file the host had removed after it was synced. The tenant would have been healed or refused later, but the write should have failed | Reading the code | Every linked segment is opened by path at commit | `an_upload_whose_file_has_gone_is_not_committed` |
| Keys of over 1,333 bytes, written in falling order, added a level to the tree at every checkpoint: three entries split into two and one, so the next key split every level again. At level 256 the level's byte wrapped, a release build took the root for a leaf, and acknowledged keys were gone without an error (256 of 300 in the test). The Rust file API allows such names | Reading the code | A cut leaves two entries on each side, and the level cannot wrap | `long_keys_in_falling_order_leave_the_tree_shallow` |
| The choice of segments to clean read each one's size several times, while other threads appended to it. A sum underflowed, and the sort, whose keys could change under it, was allowed to panic | A rare failure of its test, in a debug build | Each size is read once | `threads_see_whole_transactions_while_everything_else_runs`, which does not force the race |
