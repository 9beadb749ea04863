# Undoing `mv -f` showed the replaced file to the other's cap

**Found by** an independent tester of names.

**Seen.** Whoever had the cap of a notice read the salaries, after a restore by time or by version.

**Cause.** The old content was saved under the present file's key.

**Fix.** Old content goes only under keys that opened it then, fresh keys, or an editor's later file whose cap was never given out. Otherwise the present file goes to the trash, and a copy takes the name.

**Cost.** The name then has new caps.

**Left.** A restore through a bare cap, a link or `File.restore` has no entry that says whether a cap was given out. The first two are refused if the other file existed then. A younger one passes for an editor's save; `versions/test_former_keys.py` has the expected failure.

**Test.** `versions/test_by_name.py::test_undoing_a_forced_move_shows_the_moved_files_cap_nothing_new`.

A second tester showed the same by path, for a younger file that came out of a shared directory: nothing marks that as given. It has an expected failure there too.

**Caps that a program takes from `mkdir`, a `File` or an entry** are not noted as given either, and that stays open. Every front end holds such caps, so noting them would mark every file, and each move would then be a copy to fresh keys.
Treating every newer directory as given would refuse the restore of a file whose parent has been made again. The `mkdir` command does note the cap that it prints.
