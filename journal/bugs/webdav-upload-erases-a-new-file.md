# A WebDAV upload erased a file that a colleague made meanwhile

**Found by** an independent tester of the connectors. A colleague saved `report` while a long `PUT` or `COPY` of a new `report` was under way. Both were confirmed, and the colleague's was in neither history nor the trash.

**Cause.** Both requests made their file with `replace=True`, for a name that had been free when they looked.

**Fix.** `webdav/replacing.py` first asks for a free name. If it is taken, the upload becomes that file's next version, as with `tenfold put`. That file does not count as this server's own, so a linked directory still refuses its `DELETE`.
Answering 412 would do harm, since rclone deletes after a failed upload.

**Cost.** In that race the content is sent again.

**Test.** `mount/test_webdav_replacing.py::test_a_file_that_a_colleague_makes_during_an_upload_stays_in_history`.
