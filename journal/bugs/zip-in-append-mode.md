# Adding to a ZIP archive in append mode hid its members

**How it showed.** pandas wrote a member `a` with `to_csv`, and then `b` with `mode="a"`. Both calls ended well, and the archive listed only `b`. Release 0.5.0 did the same, but now that `zip://` refuses to add members, programs will try this next.

**Cause.** pandas opens the file in mode `ab`. `zipfile` cannot read that, takes it for no archive, and starts another after it. It also goes back to complete each header, and those writes land at the end.

**Fix.** `zipfile` begins with a seek, and a file in append mode refuses one that comes from its constructor. Refusing every seek would break programs that ask for the size in that way. Making the file readable would still misplace the headers.
A local file that is opened in this mode fares no better, so this could have been a limit in the manual. But the program has only given pandas an address.

**Tests.** The end of `tests/members/test_fsspec_archives.py`.
