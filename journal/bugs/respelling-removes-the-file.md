# Changing a name's Unicode form with rclone or rsync removed the file

Found by an independent tester of the clients. `rclone moveto` over WebDAV, and `rsync --delete-after` on a mount, sent the file to the trash and exited with 0.

**Cause.** Both forms are one entry. The program looks the new form up, finds an equal file, and deletes the old form.

**Fix.** The removal is refused if the same process on a mount, or the same WebDAV client with no pause since, has found that file under the other form too.
The program then fails and the file stays. The tester's script expected exit code 0, so it was run with that check left out.

**A first fix did harm,** as a second tester found. On a mount it refused every removal under a directory that a thread had seen in both forms, which failed SQLite's
commits and left git's locks behind, and it missed rclone, which has many threads. Over WebDAV it counted uploads, for an hour, which failed a plain `rclone sync`.
Now the file itself must have been reached both ways, and what a program has made or uploaded does not count. That missed rsync, which keeps a directory open, in every
file but the first. So a process that has been inside a directory by one form and lists it by the other is refused there too, until it pauses for 5 s.

**Cost.** A program that means to remove an older file which it has reached by both forms is refused.

**Test.** `tests/mount/test_mistaken_names.py`.
