# The limit on headers ignored a container's memory

**Found by** a reading of the project's own notes.

**How it showed.** Not reproduced on a real container: the limit was a quarter of the machine's memory.

**Cause.** It asked only the kernel's total.

**Fix.** It takes the lowest `memory.max` of the process's control groups (version 2).

**Cost.** None.

**Test.** `tests/operations/test_mishaps.py`
