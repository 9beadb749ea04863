# `draft.write` stored only part of a buffer of wide items

Found by an independent tester of devices.

**How it showed.** Four doubles were confirmed, and the file grew by four bytes.

**Cause.** `len` of a buffer counts items.

**Fix.** `write` and `splice` turn any other buffer into bytes first. That also keeps its owner from changing it while the call
waits.

**Test.** `tests/simulation/test_drafts.py`: `test_a_buffer_of_wide_items_is_stored_whole`.
