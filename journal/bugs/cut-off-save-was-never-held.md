# A save that an outage had cut off was read, but never held

**Found** by an independent tester of the rule about claims, before release. Seven holders hung during a save. All reads gave it afterwards, but midnight gave the version before, and a restore dropped it.

**Cause.** The writer's retry left a higher claim, and no notice came. The copies that repair brought beneath that claim never got a day.

**Fix.** A holder dates such a copy once it has found that the version stays, and asks four others for an earlier day.

**Test:** `test_a_save_that_an_outage_cut_off_is_held_once_reads_give_it` in `tests/versions/test_saves_at_midnight.py`.
