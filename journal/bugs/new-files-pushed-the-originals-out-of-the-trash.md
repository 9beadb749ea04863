# Ransomware's new files pushed the originals out of the trash

**Found by** an independent tester of the connectors, on ten real servers.

**Seen.** With 20 MB of quota, a program in a synced folder wrote `NAME.enc` for each of 14 files of 1 MB, and deleted `NAME`. Nine originals were deleted for good within seconds, and the clean device had binned none.

**Cause.** A save at a full quota deleted the oldest trash. Only a file that had had its name for a day was guarded, and no hold covers one from today. The other device trusted the trash.

**Fix.** [No save deletes what somebody removed](../room.md). It stays for a week however full the quota is.

**Cost.** At a full quota `rm` alone makes no room.

**Test.** `versions/test_room_rules.py::test_ransomwares_originals_can_be_restored_for_a_whole_week`.
