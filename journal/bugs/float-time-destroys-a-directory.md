# A float for `mtime_ns` made a directory unreadable

**Found by** an independent tester of the clients.

**Seen.** The row was saved, and could never be decoded.

**Cause.** msgspec checks types only as it decodes.

**Fix.** A time must be an int, and every row is decoded before it is saved. A float that is stored already is read as an int.

**Test.** `members/test_namesakes.py::test_a_value_that_could_not_be_read_back_is_not_stored`.
