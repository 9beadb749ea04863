# A further condition switched off a WebDAV lock's check

Found by an independent tester of the connectors.

**How it showed.** A lock's holder overwrote a colleague's save that it had not read, if its `If` header had a second list with any ETag in it.
`If-Unmodified-Since` did the same.

**Cause.** A `PUT` with any condition on the version skipped the lock's check, although one list of several is enough for the header to hold.

**Fix.** Only a request that names the current ETag skips it.

Two of the testers' smaller leads were fixed with it. `PUT` and `COPY` onto a name whose file had been deleted by its cap gave 404, and now make a new file,
at the cost of one more round trip for each file that a `COPY` overwrites. The name `:dir_browser` was taken by WsgiDAV's styles, which have moved.

**Test.** `tests/mount/test_webdav_conditions.py`.
