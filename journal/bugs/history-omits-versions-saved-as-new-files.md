# `history` omitted the earlier files of a name

**Found by** an independent tester of other systems' public bug reports.

**Seen.** A program that removes its file and writes a new one left one version in the list.

**Cause.** The list followed one file and its pointer.

**Fix.** It also has each file that has had the path, while it did. A version of the present file from under another name stays listed, with a remark if its time gives another file.

**Test.** `versions/test_by_name.py::test_history_lists_the_files_that_were_removed_and_made_anew`.
