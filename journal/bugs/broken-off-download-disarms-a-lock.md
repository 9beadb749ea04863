# A broken-off download let a lock's holder overwrite a colleague's save

**Found by** an independent tester of the connectors. After a 412, an editor began a `GET`, broke it off, and repeated its `PUT`, which passed.

**Cause.** The version counted as read when the answer's status was chosen.

**Fix.** It counts just before the last byte is sent, if the client has not hung up. Counting it after that byte would race the client's next request. What fits the connection's buffers still cannot be told from what was read.

**Test.** `mount/test_webdav_conditions.py::test_a_download_that_was_broken_off_does_not_count_as_reading`.
