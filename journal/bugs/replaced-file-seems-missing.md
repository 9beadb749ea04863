# A file that was being saved by renaming seemed missing or empty

An independent tester of the connectors found it. `fs.exists` was false in 13% of calls, and WebDAV gave 404.

**Cause.** The replaced file is deleted, and whoever had read its entry took that for the name's absence.

**Fix.** `frontends/replaced.py` reads the entry again. fsspec, WebDAV, `cp` and `ls -l` use it.

The mount had the same mistake: under load, 2 of 1,433 calls of `stat` gave a size of 0. Its lookup now asks again too.

**Test.** `tests/members/test_fsspec_changing_files.py` and `tests/mount/test_webdav_conditions.py`.
