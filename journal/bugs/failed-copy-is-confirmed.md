# A save was confirmed although its copy beside the keys had failed

**Found by** a review of [the refusal of saves that do not fit there](saves-beyond-the-carried-room.md), and a trial with real servers whose key folders had run out of inodes.

**How it showed.** Eight servers ran on substitute folders. An append exited 4, as it should. When the disks were put back, the file's earlier, confirmed content had two shares.

**Cause.** There were two. A version whose copy failed was acknowledged all the same, here the one that settles a refused edit. And the file's older copy was removed to make room before the new one was written.

**Fix.** Such a version is not acknowledged, so its edit ends as unknown. A deletion still is, since the log is enough for it. An older copy goes only once the new one is durable.

**Cost.** For a moment the copies can take more than half of the room beside the keys.

**What was left.** If seven have stored the unconfirmed version, the writer's next attempt builds on it, and it supersedes the last save. The file then stays behind in the substitute folders, and `status` says so.
Keeping the older copy was tried against that and does not help, since the log by then shows a newer version as saved. To prevent it the share would have to be copied before it is stored.

**Tests.** In `tests/simulation/test_carried_shares.py`: `test_no_save_is_confirmed_if_the_key_folders_filled_up_under_it` and `test_the_copy_of_the_last_save_stays_if_that_of_the_next_edit_does_not_fit`.
What is left is an expected failure in `tests/simulation/test_server_limits.py`.
The tests of the advice and of repair from three substitutes run with this check too, on such an unconfirmed edit.

## Taking the room first (K7)

A server now extends the file's copy by the edit's size before it stores the edit, and refuses the edit if that fails. The entry goes there if nothing else fits, and what is unused is given back.
The cost is one more write for each save while a disk is missing.

The file can still stay behind if that room is not enough: the edit changes over 32 MiB of a share, the server had missed its base, or the disk fails to overwrite. The expected failure now shows that.

Tests: `test_an_edit_keeps_its_room_when_another_program_fills_the_key_folders` and the one before it.
