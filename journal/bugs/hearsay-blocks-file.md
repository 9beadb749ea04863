# An unfinished save blocked its file for good after two lost disks

**Found by** the simulator: seeds 51003142 and 51001299 of 6,000, at `2c4cbd8`. Both came from [an earlier fix](shown-edit-dropped-after-split.md).

**How it showed.** An unconfirmed version was on four holders, and two of those were rolled back. With every server up, the file could never again be read or saved.
In the second seed a version on five holders was unreadable for as long as slow repair took to bring it to two more.

**Cause.** A holder that saw a version on four others kept its header, but no record that it had never had a share. So it answered "maybe" for ever, and nothing could refute the version.
A holder that did have such a record did not count among the seven that must know a version, because its doubt might be refuted.

**Fix.** Every such header gets the record. A reader counts those doubts, but demands four holders with a share, which is what rules out a refutation.
That also closes a case which the test for it then showed: three shares and four stand-ins' doubts were shown, and dropped when the holders returned.

**Cost.** An unconfirmed version with three shares is unavailable until repair has made a fourth. A holder that fetches an unconfirmed version writes two small records more.

**Tests.** The last three in `tests/simulation/test_staying.py`.
