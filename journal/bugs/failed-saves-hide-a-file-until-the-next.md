# Two failed saves and a new holder could hide a file until its next save (K48)

**Found by** simulated schedule 9301326, one of 2,304 fresh ones. It was not tried on real processes.

**How it shows.** On 14 servers, four and then six holders are cut off and replaced, while several devices try to save for eight minutes. With all ten back in their slots, reads still say that a save is unfinished,
440 s after the faults. An append then works at once, and so does the next read. The checker found no wrong answer and no loss.

**Cause.** Of 52 failed versions, two matter. All ten hold the later one, and readers pass it over, since seven got it late. The earlier one is denied by only four, so it may have been saved.
Only one holder knew it in time. Five were replaced meanwhile and are unsure, so it can be shown only behind eight fences.

But `reading._is_fenced` counts no fence of a holder that has a later version, unless that is the next in line. A writer may still build on the later one, and would drop the earlier if it is a rival's.
So `fences.needed_for` finds that fences would not help, none is put up, and nothing changes until a writer chooses. Here the later version was no rival, but a descendant three steps on.

Neither the minutes nor the dozens of versions are needed. Two failed saves, each overtaken by a claim, and one emptied holder will do.

**A wrong guess** was that holders refuse the earlier version, so that it never reaches seven. Seven do know it, and a fence needs no more shares than it has.

**Failed attempt.** `_is_fenced` followed parents through all known headers, so that no descendant counted as a rival. The script's `grandchild` case then passes, but the schedule still fails, with five fences 150 s after the faults.
Three holders have never heard of the earlier version, since servers tell each other only of their newest. Two more have stopped asking, since their own newest is on only two servers.

The `rival` case fails too, and no fence can mend it. A fence refuses new writes under old claims, while any new claim may build on the rival's version. Only a save can end that, and holders have no key.

The attempt was left out. It changes what readers trust, and mends only part of the cases.

## The cure

An independent tester of the store showed the `rival` case on real processes, where `repair` exited with 0.

| Change | What it ends |
|---|---|
| A reader with the write cap saves an empty change at its timeout, if seven answer and a writer would have a base | Every such case, for that cap |
| Readers pass a version over if four holders have a rival's that leaves it out | `rival`. Its signature shows that its claim had seven denials. Fences cannot have shown the version, since they would have kept the rival off all but two |
| No known descendant counts against a fence | `grandchild` |
| `check` and `repair` ask as a read does when a version is unconfirmed | Their exit code of 0 |
| Holders count such files when a notice is overdue, in a new last field of `Status` | That of `status` |

So "only a save can end that" was wrong: no fence can, but the rival's header is a proof in itself.

**Left then, and [since fixed](read-caps-waited-for-a-save.md).** With only the read cap, a file stayed unavailable if the version in the way is known to four and held by fewer. It may have been shown, so it cannot be passed over, and holders that have a later one must refuse its shares.

**Cost.** A read with the write cap may save a version, which settles an unknown outcome either way. If that save fails, the read fails after two timeouts. At first the save had its full patience, and such a read took a minute.

**Tests.** `tests/simulation/test_open_limits.py`: `test_two_failed_saves_and_an_emptied_holder_do_not_hide_a_file`; `tests/simulation/test_deciding_reads.py`; and the two about a rival's version in `tests/protocol/test_staying_model.py`.
