# `doctor` and `status` said nothing of servers with a wrong date

**How it showed.** After a power cut four of ten servers ran 90 days behind, which cost a removed file its time in the trash. Both tools reported nothing.

**Fix.** They ask every server for its date, and name those that are over ten minutes off. Four or more are a problem for `doctor`, since three is what the trash's date can outvote.

**Which date is right.** The servers' median is the obvious choice, and is wrong in this very case: with three others still off, the four are most of those that answer,
and the three right ones would be named. So the asker's own date counts as right if three servers share it. Otherwise the median does, and `doctor` blames its own machine.

**Cost.** One more small question for each server. A field in the status would save that, but older servers would not fill it.

**Test.** `tests/operations/test_census.py`.
