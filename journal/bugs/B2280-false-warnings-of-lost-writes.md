# B2280: a host that returned warned of lost writes

**Seen.** After a zone came back, hosts logged 78 to 119 times that a leftover "may hold writes that the ledger has lost", and `status` listed those. The ledger had lost nothing, and the files soon went.

**Cause.** A copy stays until its last commits have been set against the ledger. A starting host does that for eight folders at a time, with trips to the ledger for each. Any copy that was still waiting
after 2 s was reported with the same reason as one that had been examined and found ahead. By reading, a fence that lands just after the host's read of the head gave the same reason for one try.

**Fix.** Unless the host knows of a lost head of that name, it reports that reason only once tries have found it for 2 s with no examination pending. What is kept, and when it goes, have not changed.

**Wrong guesses.** Killing or pausing two of six hosts for 35 s under load gave no warning with 240 tenants. Nor did starting a host before the ledger. It takes a queue: 80 leftovers with the ledger 300 ms away show it.

**Test.** `test_a_host_that_returns_to_many_leftovers_warns_of_no_lost_writes`, in `tests/clients/test_disks_unread_leftovers.py`.
