# Two bad sectors could make a killed server forget its last save, and not know it

**Found by** running the store's random damage on 500 seeds. Three came up with an earlier state, neither fresh nor marked as lost.

**Cause.** One cell, the *mark*, showed that the log's last frame had been synced. If that rotted along with any record of the frame, the frame passed for a torn one.
The log was the same in 0.5.0. Heavy damage probably hid it there, by destroying the catalog's labels and so making the store fresh.

**Fix.** There are at least five marks. They take the padding of a block that is written anyway.

**Cost.** None on a busy store. The marks may still share one 4 KiB block, so its loss together with one of the frame's records has the same effect. The other holders have the save.

**Test.** `tests/store/test_damage.py`: `test_the_last_save_is_not_taken_for_a_torn_one_when_its_record_and_four_marks_have_rotted`.
