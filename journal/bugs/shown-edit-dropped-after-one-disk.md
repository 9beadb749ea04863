# Open: an unfinished edit that four holders showed can be hidden or dropped

Found by an independent tester of the protocol.

**How it showed.** With six of ten down, a read showed an edit whose writer had died. A read from the other six then gave the version before. If one of the four
returned with an empty disk, it made the seventh denial, and the next save dropped the edit. No confirmed save is lost, and 0.4.0 does the same.

**Cause.** `reading._stays` lets four do on a small grid, since no stand-in can replace them. An emptied holder adopts as a stand-in does.

**Tried or weighed in vain.** Demanding seven [hid every directory that was being saved](shown-edit-dropped-on-ten.md) when four servers failed.
[No rule](../limits-of-seven-and-four.md) is both safe and available here.

**Test.** `tests/simulation/test_open_limits.py`: `test_what_four_holders_show_stays_although_one_of_them_loses_its_disk` and
`test_six_holders_do_not_show_less_than_the_other_four_have_shown`, expected to fail.
