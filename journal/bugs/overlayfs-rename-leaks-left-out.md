# On overlayfs, renaming something left out sent it

**Found by:** the developers, following an earlier tester's lead.

**How it showed:** A left-out file and directory of the lower layer were renamed, and both were uploaded.

**Cause:** A rename copies them up, which gives them a new time of birth.

**Fix:** Whatever is older than the root of its mount is known again by likeness, as on exFAT. That missed a lower layer
that is younger than the upper directory, so the time of the mount itself is now read from its work directory.

**Cost:** As on exFAT, for those things only.

**Test:** `tests/sync/test_staying_out.py`, the `overlaid` cases, and the one on a younger lower layer.
