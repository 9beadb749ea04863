# Many small edits on substitute folders made the servers give their real disks up

**Found by** an independent tester of the operator's tools.

**How it showed.** Eight disks were missing while members made tens of thousands of small edits. When the disks were put back, as `status`
advised, old and new files were unavailable.

**Cause.** At 64 MiB the log beside the keys was dropped, with the carried shares, and nothing said so.

**Fix.** The log is condensed to each file's last state, and has no limit. If its disk is full, saves wait and the server shows as stalled:
another tester lost the old files that way. On any other error the shares stay and `status` warns. That count first went out as a boolean,
so that such a server showed as down.

A third tester did the same with a key folder that was full from the start. So a join waits for its entry too, and the log keeps 4 KiB in hand for those.

**Cost.** Nothing ends the double writing where the disks are really gone, but the volunteer: `doctor` and the handbook say how.

**Test.** `tests/simulation/test_long_substitutions.py`
