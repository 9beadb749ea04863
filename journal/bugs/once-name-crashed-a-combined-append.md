# A `once` name that is not UTF-8 crashed an append in a crowd

**Found by** an independent tester of the core, on real processes: `UnicodeEncodeError`, for about one call in four.

**Cause.** An offer carries the name as text, and the encoder refuses the surrogates that Python makes of such bytes.

**Fix.** Such an append takes its own turn, and is never offered. Refusing the name would strand the counts that files have.

**Test.** `tests/simulation/test_combining.py`: `test_a_name_that_is_not_utf_8_is_counted_in_a_crowd_too`.
