# A full disk on the device gave a different error for each size

**Found by** an independent tester of the connectors, with a home folder of 30 MB.

**How it showed.** A write of 28 MB raised a `TenfoldError` with no errno, and one of 32 MB a bare `OSError`. WebDAV answered 500 or 503, where the manual says 507. A mount gave `EIO` or `ENOSPC`. Nothing was lost.

**Cause.** Only the batcher translated an `OSError`. One that came up inside an edit's own function, or in a scratch file, passed it by.

**Fix.** Every scratch file and spool writes through `DiskFile`, which now raises `DeviceFullError`. That is both kinds of error.

**Test.** `mount/test_webdav_replacing.py::test_a_save_that_fills_the_devices_disk_says_so_and_leaves_the_file`.
