# `follow` said that the file was changed before its end, after nothing but an append

Found by an independent tester of saving.

**How it showed.** It took a file that removals had brought near its limit on chunks.

**Cause.** The append reserved 16 chunks, which passed the limit, so the whole file was written anew and its bytes changed chunks.

**Fix.** The reserve stops at the limit, and an append never rewrites the file for it.

**Cost.** An append may take a file a chunk or two past 1.3 times its size.

**Test.** `tests/simulation/test_follow.py`: `test_appends_to_a_file_that_is_near_its_limit_on_chunks_do_not_end_it`.
