# Bugs in the command and the operator's tools

| Bug | Found by | Regression test |
|---|---|---|
| `tenant restore` exited 0 while the restored version was on one disk only, so losing that disk at once refused the tenant again. It now waits for a whole mirror | Writing down what the guide could promise | `each_copy_explains_itself_and_a_restore_brings_all_three_back` |
| `keelbox dev` in a folder with no fleet cleared any `ledger-0` in it before formatting, whoever's it was | Reading the code | `a_new_fleet_leaves_a_folder_of_the_same_name_as_a_replica_alone` |
| About 1 command in 3,000 on a loaded machine printed its result and then ended with SIGABRT. AWS-LC frees its global seed in an exit handler, and aborts if a thread draws its first random bytes after that, as one in a TLS handshake may. That is from its source, not from a core dump. The process now ends with `_exit`. Run in turn under load, `top` aborted 3 times in 8,555 before and 0 times in 8,544 after | One failure of a fleet test | None that forces the race; every fleet test checks exit codes |
| `tenant create` of a name that was taken but not yet written to exited 0 with the old quota, whatever quota was asked for, and handed out the existing secret without saying so | Reading the code | `no_rewind_undoes_a_new_secret_a_quota_or_a_deletion` |
| A host could advertise an address of any length, which went into fences and into the list of hosts that every enclave reads | Reading the code | `a_host_cannot_advertise_an_address_that_would_swell_every_head` |
| A replica that was moved as the runbook says was never found by its peers if its `listen` was its `address`: the unit then had no `--advertise`. A replica that waited for it kept the group down. The test had used `localhost` with `127.0.0.1`, which differ. A replica now advertises the address in its bundle | Following the runbook on a fleet made by `init` | `a_fleet_from_a_file_serves_takes_a_new_host_and_moves_a_replica` |
| Replicas that were started without `format-ledger` showed as `catching up` for ever, and a late `format-ledger` said that they already held a ledger. `status` now names the cause and the way out | Skipping a step of the guide | The same |
| With another fleet's `authority.toml` put back in its folder, `init` replaced the bundles with that fleet's, and said to copy them out. It now compares the file with `ca.pem` | Reading the code | `another_fleets_authority_replaces_no_bundle` |
| A fleet file could give `0.0.0.0` as a node's address, or one folder to two nodes by ending it with a slash. A no-break space got a message about quotes | Reading the code; saving the file in other ways | `a_mistake_in_a_file_is_named_with_its_line` |
| A `cluster.json` with a byte order mark, or in UTF-16, was "not a cluster file" | Saving it as Windows does | `a_cluster_file_may_be_saved_on_windows` |
| The systemd unit kept the default limit of five starts in 10 s, so a node that failed at once for 5 s would have stayed down | Reading the unit | None: no test runs systemd |
| After a first `init` that was interrupted, the next said "Format nothing" of a new fleet. A mark beside `authority.toml` now says that the fleet is new, until just before `admin.toml` is written. A run that stops in its last two writes still gets the cautious message | Reading the code | `only_a_fleet_that_cannot_have_data_is_to_be_formatted` |
| A restore's fence went out while only the restoring host had the new version. Cut off from its mirrors and then emptied, that one host got a tenant with three copies refused. [One mirror now has it first](restore-and-backup.md#two-copies-before-the-fence) | The independent check | `a_host_that_reaches_no_other_restores_nothing...` and `a_restore_outlives_its_host...` in the simulator's stories |
| A host with no copy of a tenant could remove what a restore was storing there, in its look for leftovers | Reading the code | `a_look_for_leftovers_spares_what_a_restore_has_stored_ahead_of_its_fence` |
| After a failed sync, a mirror went on turning a restore away though its disk was well again. A folder fails until it is compared or opened, and a refused tenant has no owner to compare it. With two copies on two hosts the retry failed, and one 30 s later worked. A restore's first chunk now has the folder compared | Reading the code | `one_failed_sync_on_the_only_mirror_does_not_block_a_refused_tenants_restore` |
