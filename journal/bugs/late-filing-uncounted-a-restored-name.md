# A late filing stopped counting a name that had been restored

**Found by** the checker of records (seed 19), and then repeated on real processes, also with 0.6.0.

**Seen.** A file that had once had a hard link was removed, restored and linked again within 5 s. The final removal of that link then deleted the file, and left its other name dead.

**Cause.** Another session had listed the directory while the removed row was still there. Such a session files the row 5 s later, in case its remover has died. It first stopped counting the name, as spare, and only then looked whether the row was still there.

**Fix.** It looks within the register's edit, and a restore saves the register once the row is gone. So one of the two sees the other. A session of 0.6.0 can still do it.

The first guesses were a cancelled removal and three servers on old disks, which the same record had. Neither mattered.

**Test.** `members/test_removed_links.py::test_a_session_that_files_a_row_late_does_not_uncount_its_restored_name`.

That run was looking for the 120 to 200 kB that had stayed charged in others. It did not recur, nor in about 2,000 histories in memory with races and kills.
Three further seeds had no violation. Seed 94675 with churn had one: a cancelled `rm --final` had taken the name, the next session freed the file, and the checker blamed that session's restore. No trash gave way in vain, and nothing stayed charged.
