# `unshare --links copy` dropped `once` counts

**Found by** a reading of the code.

**Seen.** A repeated append was applied twice, in the simulator.

**Cause.** The copy got only the content.

**Fix.** It gets the counts under its new key, as an unshared file does.

**Test.** `versions/test_by_name.py::test_the_copy_of_a_link_keeps_its_once_counts`.
