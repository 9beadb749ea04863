# The repeat of an interrupted `cp -r SOURCE NEW` copied into `NEW/SOURCE`

**Found by:** an independent tester of the clients.

**How it showed:** The repeat exited 0, and `NEW` had a few of 400 files.

**Cause:** As with POSIX `cp`, a target that is a directory means "into it", and the first run had made it.

**Fix:** A copy that makes its target keeps a note in the device's folder until it has got to its end. The same command then goes on
with that copy.

**Cost:** None. A repeat on another device, with a read-only folder, or onto a disk that keeps no times of birth, still needs `SOURCE/.`.

**Test:** `tests/members/test_repeated_copies.py`.
