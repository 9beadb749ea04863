# With the log on another disk, going back to 0.7.0 lost saves, and two notices could be forgotten

**Found by** an independent review of [the log on flash](../one-sync-a-round.md), before any release had it. All four faults lie outside `model/two_disks.py`.

## Going back after a crash

**How it showed.** Ten real servers of a 0.7.0 grid were upgraded with `log = here`, took a save, and were killed. Release 0.7.0 was then started on their folders. The file was unavailable, and stayed so on 0.8.0.

**Cause.** The folder's format number had not changed. So 0.7.0 opened it, found no log, and came up fresh. That dropped the server's groups and the name of the real log, which had the last minute's saves.

| Option | Outcome |
|---|---|
| Say in the manual to stop cleanly first | People go back because the new release crashes |
| Raise the format for every folder | No server could go back, even one that never moved its log |
| Raise it only while the log is away | Chosen. The manifests say 6 before the checkpoint that moves the log out, and 5 after the one that brings it back |

Release 0.7.0 now refuses such a folder and leaves it untouched. Starting 0.8.0 once and stopping it makes the folder fit for 0.7.0 again. The next format must be 7.

**Tests.** `test_the_last_release_refuses_a_folder_whose_log_is_elsewhere` in `tests/store/test_log_place.py`. The power cuts during a move there now also remove the key folder whenever 0.7.0 would open the data folder.

## A notice that is repeated after a restart

**How it showed.** In the simulator, a notice reached the log, and the power failed before the data folder's note was synced. The notice was sent again, and confirmed at once.
After a second power cut and a restore of the key folder, the server lacked the notice and called itself current.

**Cause.** A start counted every change that it found in the log as covered in both folders. That holds for the key folder, whose record is synced at the start. The data folder has only its note.
The model has no such shortcut, and 400 random runs of kills and restores never met it.

**Fix.** The data folder's note covers nothing until it has been synced in this run.

**Test.** `test_a_notice_that_is_repeated_after_a_restart_still_waits_for_the_data_folders_note` in `tests/simulation/test_two_disks.py`.

## A start that moves the log back

**How it showed.** In the simulator, the key folder went back to an instant between a version and its notice, and the next start had `log = data`. The server lacked the notice and called itself current.

**Cause.** Only the data folder's note had the notice, and that note was read only if the log was still apart once the store was open.

**Fix.** Every start takes in what that note carries.

**Test.** `tests/simulation/test_log_moves_back.py`.

## Another server's disk

A server with `log = here` moved a stopped folder's log out before it saw that the folder was another server's, and moved it back as it refused. If the power failed or the disk was pulled in between,
the owner refused its own folder, whose log was now the other's. The log of a folder with another owner now stays where it is.

**Test.** `test_a_crash_of_a_server_that_was_given_the_wrong_disk_does_not_lock_its_owner_out` in `tests/store/test_log_place.py`.
