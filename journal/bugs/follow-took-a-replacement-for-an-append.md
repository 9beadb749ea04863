# `follow` took a replacement for an append if the last 32 KiB stayed (K32)

**How it showed.** As an expected failure, and a known issue of release 0.6.0.

**Cause.** `follow` compared only the end of what it had read. History's mark of a whole save is in that one version, which a follower may skip.

**Fix.** A whole save of a file of over 32 KiB puts its number into section 149, which later headers copy, also those of older releases. When that changes, or a rename leads to another file, `follow` reads again what it has read and compares a hash.
In a plain file it also compares the tree's hashes of the chunks that it skipped. So an `update` that only adds a line does not end it.

**Cost.** 11 bytes in such a file's header, and a follower reads its part again after each whole save.

**Left.** A whole save by release 0.6.0 or older sets no mark.

**Tests.** `tests/simulation/test_follow.py`.
