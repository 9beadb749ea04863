# What was replaced, or removed at once, was in neither trash nor history

**Found by** a review of the documented limits, and for `cp` an independent tester of names.

**Seen.** `create(replace=True)` and `keep_cap=False` freed the old file with its versions. So did `cp -r`, where a link to a file sorted before its name. A file that its maker removed within 5 s was gone too.

**Cause.** Each discarded the entry.

**Fix.** A file that hands on neither caps nor history goes to the trash. `cp` leaves a file with its real name. A young file goes there labelled as spent, so it gives way first and comes back only by name. It still skips the trash if it is empty, or a log of a file beside it. At first one that was open on its mount skipped it too, for the sake of nameless temporary files. But those are empty when they are removed.

**Cost.** The old cap works until the trash is emptied. Temporary files take quota until their room is needed.

At first only the mount's own label kept journals out. SQLite removes a rolled-back journal under a weaker lock, which a test of the mount showed. Eight older tests relied on the immediate deletion, and now empty the trash or expect the entry.

**Test.** `members/test_namesakes.py::test_a_file_that_is_replaced_without_its_caps_goes_to_the_trash`, the test after it, and `members/test_collisions.py`.

A young directory now goes to the trash with its file, so another mount went on looking in it. A lookup that finds nothing in an emptied directory now starts again from the path. `mount/test_two_devices.py` showed that.
