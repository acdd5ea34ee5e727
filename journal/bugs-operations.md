# Bugs in the command and the operator's tools

| Bug | Found by | Regression test |
|---|---|---|
| `tenant restore` exited 0 while the restored version was on one disk only, so losing that disk at once refused the tenant again. It now waits for a whole mirror | Writing down what the guide could promise | `each_copy_explains_itself_and_a_restore_brings_all_three_back` |
| `keelbox dev` in a folder with no fleet cleared any `ledger-0` in it before formatting, whoever's it was | Reading the code | `a_new_fleet_leaves_a_folder_of_the_same_name_as_a_replica_alone` |
