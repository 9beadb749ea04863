# Wrong clocks hid or backdated a save by renaming

An independent tester found both.

**Hidden.** The versions from before a file had its name were cut off by signed times. A slower clock's later save so hid the version that was renamed in. That is now listed if the next is another member's, or is signed before it. Such a draft from just before the rename may be listed too.

**Backdated.** A move between directories was dated by its verdict, which nobody corrects. It now takes the correction of the pointer that follows.

**Tests.** `versions/test_renames_and_clocks.py`.
