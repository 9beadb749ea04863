# One member's fast clock made a colleague's edit end as "outcome unknown"

Found by an independent tester of devices.

**How it showed.** On an idle grid, with the edit not applied.

**Cause.** The colleague wrote under an old standing claim, with the true time as its mark. The fast clock had meanwhile carried
what the file has forgotten past that mark.

**Fix.** A standing claim is used only within 90 s of seeing its base current. A file forgets no mark within two minutes of the
clock that made it.

**Tried or weighed in vain.** Closing the attempt on the holders' refusals is unsound: a rival may have built on it at the three
that did not refuse. Two different wrong clocks can still do this within the 90 s.

**Cost.** One more round trip for the first save after such a pause.

**Test.** `tests/simulation/test_own_outcomes.py`: `test_a_colleagues_fast_clock_does_not_leave_an_edit_unknown`.
