# Packs of another owner killed a running server

Found by an independent tester of volunteers' mishaps.

**How it showed.** It listened, and died at the first read.

**Cause.** Packs are opened only when they are needed.

**Fix.** The start opens any file that is not plainly its own, and refuses with that file's name.

**Test.** `tests/store/test_shared_disks.py`: `test_a_pack_that_it_may_not_open_is_named_at_the_start`.
