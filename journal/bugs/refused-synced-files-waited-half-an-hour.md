# A synced file that the quota had refused waited long after there was room

**Found by** reading the synced folder's retries, once [no save deleted the trash](../room.md) any more.

**Cause.** A refused step was repeated only every two minutes, and the free room was asked for once a minute. A removal in a folder ended the wait at once, but `trash empty` is another program, which the folder does not see.

**Fix.** A step that lacks room is repeated every 30 s, and the free room is asked for if the last answer is 20 s old. So it begins within 50 s.

**Cost.** A stuck folder asks every server twice a minute. A change that a colleague's quota or a full history refuses is sent again every 30 s, and not every 120 s.

**Test.** `sync/test_pace.py::test_a_refused_step_is_done_within_a_minute_of_there_being_room`.
