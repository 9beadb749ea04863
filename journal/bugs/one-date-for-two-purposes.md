# Earlier versions were dated by holders that had not seen them replaced

**Found** by independent testers of history, on real processes.

| What showed | Cause | Fix |
|---|---|---|
| After disks were replaced, `--at` silently gave the version before | Repair passed a late holder's date on as if it had been seen | A date is marked as seen or not. Only four seen dates that agree overrule a signed time; others give a warning |
| A backdated save before a power cut cost the replaced version its last hours (K3) | The signed time chose the date of expiry | Expiry and the guard count from the restart. The guess serves only `--at` |
| One silent lister upheld a backdated save | It took seven listers to overrule | Four that saw it do |
| The version before a backdated save was not repaired from six | The signed time made it seem to be lapsing | The date that four saw comes first |
| A fast clock's time was believed once it had passed | Only the version's own end bounded it | Its parent's end does too. If the parent is not kept, a time within five minutes of one that holders saw to be ahead is moved back by as much, with a warning |
| A slow clock's later edit was dated to its first | Unkept versions lay between | No holder knows that time, so `--at` warns |
| Four servers with an old date hid all history | They gave ages of zero | A holder whose clock has gone back does not say that it saw the date |
| Setting the holders' clocks made a version expire | It was dated by the wrong clock | If its days are up and the clock has passed the next version's signed time, they count from that |

At first four dates agreed if they lay within five minutes, and the earliest counted. An independent tester showed that one liar could then overrule an honest time.
They must now lie within 30 s, and the middle one of the closest four counts. A gap also began at the earliest date of any holder, so one liar could make `--at` refuse. It now begins at the seen date, if there is one.

**Format.** Lists on the shelf and `Listed` gain trailing fields, and a hold may have a second note. Release 0.6.0 ignores them. Its own dates count as seen.

**Cost.** A clock that is fast by under 30 days prolongs the version that it replaces by as much. `model/keeping.py` does not cover seen dates.

A forward step of the holders' clocks was [fixed later](clock-step-erased-history.md).

**Tests:** `tests/versions/test_dates_after_outages.py`.
