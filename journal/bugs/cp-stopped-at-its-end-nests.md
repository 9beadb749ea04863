# A `cp -r SOURCE NEW` that was stopped after copying everything still nested on a repeat

**Found by:** an independent tester of the fixes to names.

**How it showed:** Ctrl-C in the command's last moments said "interrupted", and the repeat copied into `NEW/SOURCE`.

**Cause:** The note of `bugs/repeated-cp-nests.md` went before the connection was closed, which waits for the last saves' chores and notices.

**Fix:** Removing it is the command's last step, from which on it ignores Ctrl-C, SIGTERM and SIGHUP. A SIGKILL between that and the exit meets a
finished copy, and a repeat then nests, as that of POSIX `cp` does.

**Tried in vain:** Removing it just after the connection was closed left 20 ms, in which the event loop is taken apart.

**Test:** `tests/members/test_repeated_copies.py`, `test_it_goes_on_if_the_first_run_was_stopped_as_it_closed_its_connection`.
