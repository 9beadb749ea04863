# Seven disks did not bring old files back if two of their servers had last held the same slot

**Found by** `model/recalls.py`, on its first run, and repeated on real processes.

**How it showed.** Ten disks were missing, and eleven servers were admitted. Some of those were switched off for a while, so founders stood in for them. When seven disks were put back,
26 of 48 old files stayed unavailable, and `status` went on asking for the disks.

**Cause.** [Former holders are asked back](disks-back-after-growth.md) to the slots that they held last, and were counted by those slots. A stand-in's last slot can be another former holder's too, so seven counted as six.

**Fix.** `eras.recalled` counts servers. If the last slots do not make seven, the others get slots whose holders do not reach back. One that is on its way to such a slot is counted for it, so that endorsers
agree with the inviter. No message changes, and `Reach` still decides what a joiner knows. All 48 files then came back within a minute.

**Cost.** Former stand-ins that lost their slots before the era ended are asked back in a few more cases, although they bring nothing. Each moves a slot twice, and is not asked again.

**Tests.** `tests/simulation/test_long_substitutions.py`: `test_seven_disks_bring_old_files_back_although_two_of_their_servers_last_held_the_same_slot`, and the model in
`tests/protocol/test_membership_model.py`. A first script did not show it, because spare newcomers stood in.
