# `leave` needed a keeper to keep making files

**Found by** a reading of the project's own notes.

**How it showed.** In a group that had lost seven disks, the handbook had the keeper repeat a command until `leave`
ended.

**Cause.** No slot moves before a new era, and only members asked for one.

**Fix.** A leaver in such a group asks its fellow holders itself.

**Cost.** None.

**Test.** `tests/repair/test_leaving.py`
