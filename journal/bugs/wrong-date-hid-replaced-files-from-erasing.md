# A wrong date hid replaced files from erasing

**Found by** an independent tester of the core.

**Seen.** While the holders' date was 40 days ahead, `--forget` and `rm --final` of a name that was saved by renaming erased none of its earlier files. They read again once the date was right.

**Cause.** The pointer's versions, which lead to those files, seemed expired and were not listed. An earlier fix asked for them only in the search for former keys.

**Fix.** `Past.replaced` always does.

**Test.** `versions/test_former_keys.py::test_nor_any_replaced_file_from_being_erased`.
