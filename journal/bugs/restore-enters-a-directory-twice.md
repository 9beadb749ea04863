# A restore entered a directory under both of its names

**Found by** a lead from an independent tester of names, which the simulator confirmed.

**Seen.** Where 0.5.0's `ln` had given a directory a second real name, a restore exited with 5, or left a file called `.restoring-…`.

**Cause.** The plan had each of its entries twice.

**Fix.** It is read under one name, and one that still exists if there is any. A name that is gone comes back as a link.

**Test.** `versions/test_by_name.py::test_a_directory_to_which_an_earlier_release_gave_a_second_name_is_restored_once`.
