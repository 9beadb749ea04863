# WebDAV gave one upload's time to another's content

Found by an independent tester of the clients, in 8 of 60 races between two gateways. rclone compares files by size and time.

**Cause.** After saving, a `PUT` or `COPY` set the time for whichever version was current.

**Fix.** The time is tied to the version that was saved. That alone would let the earlier save wipe out the later one's time. So if the entry has changed meanwhile,
the directory's edit checks that the version is still current. Comparing sequence numbers was ruled out, since a link's entry holds a time in their place.

**Test.** `tests/mount/test_webdav_conditions.py`.
