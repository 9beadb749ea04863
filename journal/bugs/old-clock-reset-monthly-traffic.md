# Ten minutes with a wrong date erased the month's count of traffic

**Found by** a reviewer of release 0.6.0.

**How it showed.** A server ran for 15 minutes with a date 400 days back. With the right date it then counted from zero.

**Cause.** After ten minutes the wrong date was stored, so the right one looked like a new month.

**Fix.** The counts of the last six months that the clock has shown are kept, and a return to one goes on with its count. The timer is gone.

**Cost.** `traffic.json` has one more field.

**A second tester** found that the first fix filed a count under the wrong month too, from where a second wrong start carried it into the next. A count now remembers its own month.

**Test.** `tests/operations/test_traffic.py::test_a_long_run_with_a_wrong_date_does_not_erase_the_count`
