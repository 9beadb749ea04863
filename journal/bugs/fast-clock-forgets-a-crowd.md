# One fast clock made a file forget who had just appended (K68)

**Found by** a test of combined appends, and listed as a known issue.

**How it showed.** 24 devices' receipts were lost just as a device saved whose clock was five minutes ahead. Appends that had been applied ended as unknown.

**Cause.** A writer judged the age of the header's tags by its own clock, and dropped all but twelve.

**Fix.** A tag goes only if one that is at least 30 s later is itself two minutes old. After a jump, that later one has to be the fast clock's own. While the list is long, a lone writer leaves one of its tags in every 30 s,
or the list would never shrink. Judging by the base's highest mark was weighed, but the fast device's second save would then do the harm.

**Cost.** A crowd's tags stay 30 s longer. If the file then rests, the last of them, up to 4 kB, stay for one more save.

**Left.** Two clocks in a row that each jump over two minutes further, or a fast device of 0.6.0. The appends then end as unknown, which is true.

**Tests.** `test_a_wrong_clock_does_not_hide_the_outcome_of_appends_whose_receipt_is_lost` in `tests/simulation/test_combining.py`, and the last of `tests/protocol/test_editors.py`.
