# A mount's `rm -r` emptied a directory that a killed move had left with two names (partly fixed)

**Found by:** an independent tester of the clients.

**How it shows:** The mount shows the old name as a plain directory, so `rm -r` takes its files to the trash, and they leave the new name too. They can be restored.

**Cause:** The mount looks for the other name. A search that skipped a directory because too few servers answered passed for one that had found none, and was remembered.

**Fix:** Such a search fails the call, and is made again at the next one.

**Cost:** During such an outage, the directory above a killed move's name cannot be listed on a mount.

**Why the rest cannot be fixed:** The other name may be in a directory that the member cannot read, or that awaits `revive`. All that the mount can see is then the same whether the mover died
just before the save that makes that name, or just after. Showing a symlink in both cases was `bugs/killed-move-turns-directory-into-symlink.md`, which cost backups their files.
Refusing removals in both would last for as long as the mover stays away, and fail every program that uses a temporary file there.

**Test:** `tests/mount/test_mistaken_names.py`, `test_a_search_that_too_few_servers_answer_does_not_pass_for_one_that_found_no_name`.
`test_removing_the_old_name_spares_the_files_if_the_new_one_is_out_of_reach` is expected to fail.
