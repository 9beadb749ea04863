# One reader's pin kept removed text open for all

**Found** by a review of the known bugs. A mount that has a file open pins its version for up to 12 hours. Meanwhile anybody could fetch that version, and open it with a read cap that was given out after the text was removed.

**Fix.** Five seconds after a version is superseded, a member can fetch or pin it only while that member's own pin lasts.

**Cost.** A reader who has not pinned in time can no longer ride on another's pin. `test_a_member_keeps_only_so_much_superseded_data_pinned` did that, and its second member now pins before the save.

**Left.** Servers may use any pin, for repair, and a holder can read its own disk. But a server that colludes could as well have kept the version when it was current.

**Test:** `tests/versions/test_keeping.py::test_one_members_pin_keeps_removed_text_open_for_nobody_else`.
