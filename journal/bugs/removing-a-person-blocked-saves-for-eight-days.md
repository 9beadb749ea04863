# Removing a person from a large share blocked everybody's saves for eight days

**Found by** the simulator, when removals from shares were built.

**Seen.** After `share remove` on a share that filled its owner's quota, a colleague's append was refused because history was full.

**Cause.** The removal copies the tree to fresh keys, and servers hold the old copy. The copying had a second quota, but the holds counted against the ceiling of one and a half quotas.

**Fix.** A closed file's last header is a deletion that its owner has signed for the second quota. Three quarters of such a file's holds count against that quota, up to three quarters of it.
A save that needs this loan must leave the ways back as much again as ordinary saves have put on hold. At a full quota it has about a fifth of a quota. Servers report the sum in `Usage`, for the audits of larger grids.

| Option | Why not |
|---|---|
| Excuse all holds that a way back begins | Ransomware that cuts files short would use up the room that the restore needs |
| Excuse all of a closed file's holds | Ordinary saves could then leave the ways back nothing |
| Leave the ways back only the rest | It was built. An independent tester then removed a person, let ransomware overwrite 19 of 30 files, and restored next day: two files stayed encrypted, since ordinary saves had used the ways back's room |
| Excuse those holds for the ways back too | It was built next, and ended that. But a program that signs its deletions could then take 3¼ quotas, and the test of the bound of 2½ failed |
| A number on each file's card | It changes the store's format, for what the file's last header already says |
| Count signed pointers as closed too | It was built. But a name that is saved by renaming has its pointer renewed by a signed save of the header, so daily saves reached 1.76 quotas |

**Cost.** After a start, a server reads the header of each deleted file that has holds. Until then saves may be refused as before.
The holds of a large restore or revival still count against the ceiling.

**Tests.** `sharing/test_room.py`.
