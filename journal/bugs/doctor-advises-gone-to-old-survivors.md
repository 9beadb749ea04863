# `doctor` advised `--gone` in vain while the survivors ran 0.4.0

**Found by** an independent tester of the operator's tools.

**How it showed.** Seven of 12 servers were lost. `doctor` said to retire them with `--gone`, which left reads and saves failing, and afterwards never named `recall`.

**Cause.** It relied on the holders to say that their council could not be polled, and release 0.4.0 does not say so.

**Fix.** It also counts the view's councillors that answer.

**Test.** `tests/operations/test_verdicts.py`: `test_survivors_on_release_0_4_0_need_not_say_that_their_poll_has_failed`.

**Not traced.** Another tester saw the same advice with six of 10 to 12 lost and the survivors on 0.4.0, before and after the fix. With six of 12 lost on this release, `doctor` said that `--gone` is not enough although saves worked.
