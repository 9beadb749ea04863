# With its default vendor, rclone skipped edits that keep the size

**Found by** a review of the manual's limits.

**Cause.** rclone goes by times only for the vendors that it knows to keep them.

**Fix.** With the vendor `owncloud` its `PROPFIND` also asks for ownCloud's checksums. One from rclone that asks for times without those gets 403, with the setting to change. Refusing only uploads without a time would leave downloads, and syncs with nothing else to send, silently wrong.

**Cost.** Such a remote stops working until its vendor is set. An rclone that is given another `User-Agent` is not recognised.

**Test.** `mount/test_webdav.py::test_rclone_is_refused_if_it_would_compare_only_sizes`. Two tests that play rclone now send its real question.
