# A restore at a full quota could not make a directory again

**Cause.** A restore gets its room by trashing what was added. A new directory that also holds old files can go only once those have moved home, and their home may have to be made first.
If nothing else had been added, each waited for the other.

**Fix.** Such a directory may use the overdraft, as one that `trash restore` makes already did. Trashing the added files one by one would also give room, but the new directory
would then not come back from the trash whole, so we did not build that. The overdraft is bounded, so very many such directories can still be refused until an added file is removed.

**Test.** `test_a_restore_at_a_full_quota_makes_a_directory_before_what_was_added_can_go`.

**Very many.** If the overdraft runs out, the old files now leave the added directory under passing names. That then goes to the trash whole, and gives way. That test's second case shows it, and failed before.
