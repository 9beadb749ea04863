# A cap did not find midnight's version while a save by renaming was half done

**Found** by an independent tester who recorded calls across a midnight. After `rm -r --final`, `get CAP --at` midnight said that the version was no longer kept, although it was held.

**Cause.** At midnight the name's first pointer led to a file that had just become a pointer itself. The lookup followed one step, and the turn that would have bridged the rest was erased.

**Fix.** A lookup by time follows pointers to the end.

**Test:** `test_a_cap_finds_midnights_version_although_a_save_by_renaming_was_half_done` in `tests/versions/test_saves_at_midnight.py`.
