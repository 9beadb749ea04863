# A directory kept a name like `d1 (being renamed b635)`

**Found by:** a tester of the synced folder, and then by random renames in the planner's model.

**How it showed:** One member renames `d1` to `d3`, and `d2` to `d1`. A colleague has meanwhile made a `d3`, and added a file to `d1`. That file stays under the spare name. Nothing is lost, and all folders agree.

**Cause:** The new name is taken, so the files that the folder knew are moved into it one by one. The colleague's file keeps the old directory, whose name has gone to another.

**Fix:** None. The two `d3` may be shared with different people, so moving the colleague's file there would be a guess. Any member can rename the directory.

**Test:** `tests/sync/test_planner.py`, `test_no_spare_name_stays_if_a_colleague_takes_the_new_name_and_adds_to_the_old_directory`, is expected to fail.
