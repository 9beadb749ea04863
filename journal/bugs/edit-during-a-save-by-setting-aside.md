# An edit that was confirmed during an editor's save was nowhere afterwards

Found by an independent tester of the clients, with no fault.

**How it showed.** An editor on a mount or WebDAV moved `doc` aside, wrote a new `doc` and removed the old one. Meanwhile a synced folder saved an edit to the old file and said "all synced",
or a colleague appended through its cap. There was no conflict copy, and nothing in the trash.

**Cause.** The removal counts as a replacement, which keeps only what is saved after it. It took the file's number at the removal, up to five minutes after the editor had last looked.

**Fix.** The move notes the version that the device has last seen, and any later one is kept as a conflict copy. The device's own saves since do not count, or a program that finishes a log which it has set aside would leave a copy of it.

**Cost.** Renaming a file within a directory takes a round trip more if the process has not yet looked at that file.
A second tester found that a program which drains a queue in this way gets a conflict copy of appends that it has read. That stays: a read does not show that the program has kept them.

**Test.** `tests/members/test_skipping_the_trash.py`: `test_what_another_device_saves_to_a_file_that_is_set_aside_is_kept`. Twelve of its 16 cases failed without the fix. The others are the device's own saves.
