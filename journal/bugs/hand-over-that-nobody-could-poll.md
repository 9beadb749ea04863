# A hand-over began that nobody could finish, and the group then replaced no holder

**Found by** an independent tester of [an earlier fix](unstarted-servers-block-saves.md), who also guessed the cause.

**How it showed.** One of ten servers was down. Twelve were admitted, four of them started, and one that had never run was retired with `--gone`.
Within 45 s every save failed. The dead holder was never replaced, and a holder that restarted could not become a witness again. Starting a fifth newcomer ended it.

**Cause.** A hand-over needed only a majority of the new council to answer: 11 of 21. But finishing it, and every later step, needs a poll, which is 11 informed servers or any 14.
A server polls a group only once it is preferred there, invited, or named in the view. So most newcomers first polled when the view already had both councils. Nine informed servers and four
others are no poll, so none of the four could ever become informed.

**Fix.** `quorum.may_hand_over` also requires that the answers are a poll of both councils. That holds back only a hand-over that these servers could not have finished.
Meanwhile the old council replaces holders, and a revocation waits as it does when no majority answers.

**Tests.** `tests/simulation/test_absent_newcomers.py`: `test_a_revocation_does_not_bring_in_a_council_that_nobody_could_poll`, and the one after it, which needs no revocation.

**Wrong guesses.** The first scripts did not show it, because with equal disks two of the four newcomers were preferred, and so informed. On real processes the newcomers had small disks.
Counting spare servers against a save's poll had only avoided the state, and only if the old council had servers to spare and no key was retired.

**What stays.** Once two of the four are informed, a retirement does bring in the 21. With 13 of them up, a save needs all ten holders, so one that stops blocks saves until it is replaced, after two minutes.
