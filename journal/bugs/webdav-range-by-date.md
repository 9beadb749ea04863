# A download that resumed by date could join two versions

**How it showed.** A file was saved twice with one time. A `GET` with `Range`, and the first version's `Last-Modified` in `If-Range`, got 206 and the end of the second. WsgiDAV 4.4 and 4.5 do the same.

**Cause.** HTTP's dates are whole seconds, and here a client can set them. They do not identify a content.

**Fix.** Such a request gets the whole file, as HTTP requires for a weak date. Trusting old dates was no option, since `X-OC-Mtime` and `cp` give old dates to new contents.
A client that resumes by date now starts again. Every answer has an ETag, which resumes as before.

**Test.** The end of `tests/mount/test_webdav_conditions.py`.
