# Blocking `edit`, `commit` and `look` hung if the function raised StopIteration

Found by an independent tester of saving.

**How it showed.** The call never returned, and the file took no more edits.

**Cause.** An asyncio future cannot hold a StopIteration.

**Fix.** It becomes a RuntimeError, in these and in jobs that run on a thread. The tester's two other leads were true and are
fixed too: a blocking function that edits its own file is refused, where it hung, and `after_upload` may be a plain function.

**Test.** The last three in `tests/members/test_blocking.py`.
