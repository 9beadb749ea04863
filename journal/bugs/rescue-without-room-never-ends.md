# A session never ended if a replaced file's edit had no room

**Found by:** a test for another fix, which hung.

**How it showed:** A replaced file had a later edit, and the quota had no room for the conflict copy. A session that tried to free the file then never finished closing, in memory.
On real processes an `ls` there did end, after 3.7 s in place of 0.6 s.

**Cause:** Each failed try drops the row of its copy by an edit of the directory. That edit saw the discarded row again, and a closing session takes one over without waiting.

**Fix:** After such a failure the session leaves the row alone for a minute. The file and its edit stay until there is room.

**Test:** `tests/members/test_unfinished_unsharing.py`, `test_a_session_ends_though_it_has_no_room_for_the_edits_of_a_replaced_file`.
