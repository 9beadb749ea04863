# Colleagues who kept working made a removal fail

**Found by** independent testers of sharing and of the connectors, as leads. Simulated colleagues then showed each.

| A colleague | The removal said | Cause | Fix |
|---|---|---|---|
| Saved by renaming several times a second | "was called off", or "someone moved, replaced or removed" | A replaced file's copy is freed, which passed for a call-off. Each second look also took up files that were made under the fresh key | It looks again, and only for caps that it met at first |
| Made objects by `link` and `unlink`, as git does | "a hard link in a trash that you cannot reach" | Removed links were counted only at the start | What is left is sought again, with its removed links |
| Restored something from the trash | "a restore … has let files be moved" | A restore lifts the seal | The removal begins again, up to three times in all |
| Deleted a directory in a synced folder | The same | Fresh keys passed for changes, so the folder put the tree back. This was only read, and has no test | The folder compares ids |

The colleague's own `ln` and `trash restore` also failed with "deleted", and now follow fresh keys.

**Not taken.** Having a restore wait for the seal would block it for 15 minutes after a killed removal.

**Cost.** Each new beginning uploads the share again.

**Left.** A colleague who restores during all three still makes it fail. A restore that a removal overtakes can exit with 5, and in one of 12 schedules the file then refused its next save.

**Test.** `sharing/test_busy_removals.py`.
