# A mapping's changes were half saved when the device's disk was full

Found by an independent tester of the clients.

**How it showed.** A program changed a mapping whose descriptor it had closed. The mount saved the first 1 MiB as a version, dropped the rest, logged nothing and exited with 0.
It went on showing the unsaved bytes, and an unrelated reader's `close` failed with `ENOSPC`.

**Cause.** A page that did not fit in the scratch file only failed the kernel's request. The kernel does not send it again, and gives the error to whoever next syncs or closes the file.

**Fix.** Such a page fails the whole view, as a refused save does. No part is saved, each later `fsync` or `close` of a writer fails, and the next open gets the saved version.
If no program can be told, the command names the file and exits with 1.

**A first fix did harm,** as a second tester found. It logged nothing, and counted a failed `close` as telling the program. Python's `mmap` and `numpy.memmap` ignore that,
so their changes went without a sign. The command now logs the failure at once, and only a sync counts as telling.

**Test.** `tests/mount/test_faults.py`: `test_a_mapping_that_outgrows_the_scratch_file_fails_its_sync_and_saves_no_part` and the two after it. Each failed without its fix.
