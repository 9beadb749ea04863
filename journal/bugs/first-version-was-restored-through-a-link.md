# A first version was restored through a link

**Found by** testing of an earlier release, and listed as a known issue in 0.8.0.

**Seen.** A writer moved a file elsewhere before its first midnight, and left a link to it. `restore --version` of its first version wrote through the link, so the readers of the new place saw that version.

**Cause.** A restore refuses a link whose name was a real one at that time, or at a midnight since. A first version is older than its name.

**Fix.** Every kept version of the directory since then counts too.

**Cost.** A restore through a link reads that name in each kept version of its directory.

**Test.** `versions/test_by_name.py::test_a_first_version_is_not_restored_through_a_link_that_took_its_name_that_day`.
