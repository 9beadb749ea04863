# `status` and `doctor` passed a grid on which every save failed

**Found by** a check of the operator's tools against the stricter rule for saves on grids of over ten.

**How it showed.** With nine of 13 servers up, `status` said "4 servers down" and exited 0, `doctor` found no problem, and no critical alert fired. Every save failed.

**Cause.** Both still asked only for seven witnesses. A save also needs the other three, or a poll with three answers to spare.

**Fix.** For each group with four to nine witnesses, they fetch its view from one holder and apply the device's own rule to the servers that answer.
The roster's size would not do, since servers that were admitted and have never run are on no council. `doctor` names the silent councillors, and `TooFewServersForSaves` is a new alert.
`leave` needed no change: it already waits until three more than a poll are staying.

**What is left.** If all ten holders of a group are up and over half of its council is down, they say that its files wait for the others, although saves work.
The holders report the same when a file in doubt does wait, and any restart would then end the saves. That was [mended later](status-raised-false-alarms.md).

**Cost.** One more request for each group that lacks a witness.

**Test.** `tests/operations/test_verdicts.py` kills servers one by one and compares the verdict with a save. Also `test_doctor.py` and `test_status.py`.
