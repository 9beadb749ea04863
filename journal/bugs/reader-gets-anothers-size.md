# A reader on a mount got its version cut to a later one's size

**Found by** an independent tester of the clients, in 5 of 31 random runs.

**Cause.** `fstat` names no descriptor, so it shows the newest size. A reader therefore fails while the file is smaller than its version. But that ended when the file grew again, although the reader had seen the small size.

**Fix.** It loses its version for good as soon as the file is smaller.

**Test.** `mount/test_lockless_readers.py::test_so_is_one_that_was_shown_a_smaller_size_although_the_file_has_grown_again`.
