# A WebDAV move between directories gave its file another version

**Found by** a full run of the suite.

**Cause.** WebDAV named a file and its destination by their directories' bare caps. A bare cap counts as shared, so every such move seemed to leave a share. The file was marked as given out, and one with that mark is saved again when it replaces another.

We first blamed [the mover's save](save-reaches-moved-file.md), which failed the same test for all three front ends and hid this cause.

**Fix.** A file moves by whole paths, as a directory did. Each is looked up once more, which has not been timed.

**Test.** `members/test_against_disk.py::test_a_rename_moves_no_content_and_needs_no_room`.
