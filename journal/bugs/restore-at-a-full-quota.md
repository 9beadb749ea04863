# A restore was refused at the quota that ransomware had filled

Twelve kinds of ransomware ran through a real mount and a real synced folder, on 16 two-day-old files that took 93% of a quota of 10 MB.
In four of the 24 stories `restore --at` then failed as over quota, however often it was repeated, with advice to empty the trash, which would have erased the originals.
In a fifth it failed once, with "the file has been deleted". None of this was released.

**Cause.** A file that had given way was made again, empty, while the ransomware's files still had their names. An empty file costs 5.7 kB.
A program that goes on after its first refusal leaves less than that, whereas the tests stopped at the first refusal.
And the only trash that could give way to that save was the originals that the restore was about to undelete.

| Option | Result |
|---|---|
| Let these saves pass the quota, as undeleting does | That margin is 1 MB, or 175 files. Not built |
| Trash all that was added first | A new directory can hold old files, which would lose their place. Not built |
| **Trash first what holds no old file, make files last, and spare the whole old tree** | Chosen |

Sparing is needed apart from the order: trash gives way oldest first, and the originals are older there than what the restore adds.

**Left.** A restore that must make a directory again is still refused if all that was added lies in new directories that also hold old files. Removing one of the added files lets it through.

**Since 0.9.0** a restore uses [the second quota](../room.md) and deletes nothing. That ends this case, and the sparing.

**Tests:** `tests/versions/test_removed_files.py`.
