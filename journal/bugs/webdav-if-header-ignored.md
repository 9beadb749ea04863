# WebDAV ignored an `If` header that names a URL

An independent tester of devices found it. An outdated ETag, or a lock that was gone, overwrote a colleague's save.

**Cause.** WsgiDAV compares the tag with a bare path, and passes the request if they differ.

**Fix.** `webdav/conditions.py` checks tagged lists, and those about a missing file.

**Test.** `tests/mount/test_webdav_conditions.py`.
