# B390: shared sandboxes died of memory that they had freed

## Found by

`test_many_tenants_share_few_sandboxes_and_nothing_in_them`, on a busy machine.

## How it showed

120 tenants each ran a harmless script twice. A dozen sandboxes died meanwhile, and more on a busy machine. Each death kept an innocent tenant apart, in a sandbox of its own, until those filled the host's memory and scripts got `TRYAGAIN`.

## Cause

The allocator gives freed memory back only after a delay, and until then it counts toward the sandbox's limit. So dropping a Lua state made no room. A sandbox that was short of room also dropped only its last tenant's state before it gave up,
and looked at its room only when one state had run for 2 ms.

## Fix

A sandbox gives freed memory back at once. It looks at its room every 2 ms while it is in use, and drops as many states as it must. The second part alone did not stop the deaths. With both, none died in three runs, two of them beside busy loops on its two cores.

## Cost

A script of ten calls costs the same, and has no page fault. One that builds and encodes 300 tables has about 70, where it had two. Its time was not compared, since the old sandboxes died under it.

## Test

That test now counts every sandbox that has been started, and not only those that are left.
