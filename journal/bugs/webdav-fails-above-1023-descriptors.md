# WebDAV failed a saved upload on a descriptor above 1023

**Found by** a review of the code.

**Cause.** `select.select` takes no such descriptor, and it was asked after the save whether the client had hung up.

**Fix.** `selectors` asks.

**Test.** `mount/test_webdav_replacing.py::test_an_upload_is_confirmed_while_over_a_thousand_files_are_open`.
