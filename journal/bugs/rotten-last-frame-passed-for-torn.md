# Two bad sectors could make a killed server forget its last save, and not know it

**Found by** running the store's random damage on 500 seeds. Three came up with an earlier state, neither fresh nor marked as lost.

**Cause.** One cell, the *mark*, showed that the log's last frame had been synced. If that rotted along with any record of the frame, the frame passed for a torn one.
The log was the same in 0.5.0. Heavy damage probably hid it there, by destroying the catalog's labels and so making the store fresh.

**Fix.** There are at least five marks. They take the padding of a block that is written anyway.

**Cost.** None on a busy store. The marks may still share one 4 KiB block, so its loss together with one of the frame's records had the same effect, until the change below.

**Test.** `tests/store/test_damage.py`: `test_the_last_save_is_not_taken_for_a_torn_one_when_its_record_and_four_marks_have_rotted`.

## When all the marks are gone

After a power cut they often are, since they are not synced. Then one rotten record was enough, and the key folder's note may lag by 30 s.

| Option | Why not |
|---|---|
| More marks, further off | Another block in every sync, and no help after a power cut |
| Keep the frame, and count its bad records as missing; or mark its files as lost | A power cut tears the same save on several holders at once. Four such holders could leave the busiest file undecided for good |
| Tell torn from rotten, by logging what each sector held before | Work in every save, and a sector can have two earlier contents |
| **Drop the frame, and say so** | Chosen |

The store records the doubt in the catalog before it erases the frame. The server then lowers each seat's `Memory`: to `VIEW`, or to `UNPROVEN` if the frame may have had a view. Membership already knows what to do with those.

**Cost.** After a power cut everywhere, a torn disk is not one of the four holders that suffice. Seven holders always do, so four that have all lost the same save are beyond what is promised, as with old disks.

**Left.** If not one cell of the frame survives, and no mark, the log looks as if the frame had never been written. Only the key folder and the neighbours show that.

**A wrong guess.** The first test of the server expected an old answer without the fix. But the last frame of a confirmed save is its notice, and the header before it still blocks the read. So the test also asks whether the server votes.

**Tests.** `test_a_store_that_drops_a_bad_last_frame_knows_it_whenever_the_power_fails`; `tests/simulation/test_torn_logs.py`.
