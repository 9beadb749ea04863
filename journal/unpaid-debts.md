# Stand-ins that adopt nothing, and holders that return at once

## The problem

When 11 of 30 servers stop for 10 s, about 115 slots go to stand-ins. At the real size each of those began to adopt 20,000
files, which took 13 s of processor time, or half an hour at a busy server's least pace. No slot could go back until its
stand-in had finished, since a planned move waits for the one before. In a trial with 222,000 shares on each server no slot
had returned after a minute, and all that work was then thrown away.

## The design

A stand-in of a large group stays in debt for two minutes, and adopts only the files that members ask for. A holder that
is back with its disk takes the slot from it with no copying first, and has only what it missed to catch up with.

| Choice | Why |
|---|---|
| The wait ends when only four preferred holders are left | With one more lost, nobody could adopt any file, and the group would need a new era |
| It ends with a new generation | Stand-ins in debt are no witnesses, so the group could not shut a revoked key out |
| After the wait the stand-in polls again | A source that was once slow is left out for the rest of an adoption, so two minutes thin them out |
| As many return together as leave seven votes | A slot has no vote from the bid until its holder has caught up. The trial moved one at a time |
| The returning holder does not vote early | It would go into debt to a stand-in that is in debt to it. The model shows that such a group may never recover (`relied-on`) |
| Groups of up to 500 files are adopted at once | That costs less than adopting on demand |

No rule of safety changes. `holders_return_to_debtors` in `model/schedules.py` has six holders return one, three and six at a
time, with up to three disks lost while their bids are out. No read is stale and every slot goes back. Without the rule that a
stand-in and its predecessor count only together, it finds a stale read, and without their counting at all the group is stuck.

## Results

With an adoption slowed to five minutes, a trial had slots back after 301 s. Two to six are now back within 6 s, while no save
waits 2 s (`tests/simulation/test_unpaid_debts.py`). On overloaded servers [the return has a cost](slowness-is-not-failure.md#each-change-by-itself).

A stand-in that has caught up still hands its slot back as a planned move, one at a time and after the shares are copied. Its
holder may have been away for hours, and the group is in no hurry.
