# `tenfold get` to a left-out name published the file

**Found by:** an independent tester of the clients.

**How it showed:** A download into a running folder took over 2 s, and its scratch file `.tenfold-…` was sent as it stood.

**Cause:** The default list had other programs' temporary names, but not Tenfold's.

**Fix:** It has those now. rsync's temporary name is left out if the name that it is made from is. At first that name
was noted like a secret's, so with `.cache` in the list a finished `cache` stayed out. It now counts as temporary.

**Cost:** A file of the member's with such a name is left out, and listed.

**Test:** `tests/sync/test_staying_out.py`, `test_an_unfinished_copy_of_a_left_out_file_stays_out`.
