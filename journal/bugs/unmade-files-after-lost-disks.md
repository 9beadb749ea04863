# After lost disks, what had never been made passed for lost, for good (partly fixed)

**Found by:** random histories of name commands with kills, on real processes, followed by the loss of seven disks and `revive -r`.

**How it showed:** The name of a killed `mkdir` made every `ls -r` exit with 3, also after `revive -r`. A file whose `mv` or `ln` had once been
refused could not be unshared, and removing its tree for good left its caps working.

**Cause:** A group that has lost its disks can never again say that a file was not made. Since `bugs/unmounted-disks-cost-all-aliases.md`, nobody
then makes a new entry's file, and a register that is missing stands for other names. A refused move had left the entry with one that it never made.

**Fix:** `revive -r` makes such a new entry's file, empty. A move or link that is refused before it has a row takes the register off again.

**What is left:** A move that died before it made its register, or that an older release was refused. `revive -r` could begin that register with
one name, but on a large grid it may really be lost, and list a colleague's hard link. Their file would then be deleted, which is worse. Moving the file to
another directory and back ends it. For commands that die after the revival, see `bugs/unmade-files-after-a-revival.md`.

**Test:** `tests/members/test_reviving_trees.py`, `test_a_name_whose_maker_had_died_gets_its_directory` and
`test_a_refused_move_leaves_nothing_that_could_pass_for_a_lost_name`. `test_nor_does_one_that_died` is expected to fail.
