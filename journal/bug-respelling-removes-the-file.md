# Changing a name's Unicode form with rclone or rsync removed the file

Found by an independent tester of the clients. `rclone moveto` over WebDAV, and `rsync --delete-after` on a mount, sent the file to the trash and exited with 0.

**Cause.** Both forms are one entry. The program looks the new form up, finds an equal file, and deletes the old form.

**Fix.** The removal is refused if the same thread on a mount, or the same WebDAV client within an hour, has found the name under the other form too.
The program then fails and the file stays. The tester's script expected exit code 0, so it was run with that check left out.

**Cost.** A program that means to remove a file which it has found under both forms is refused. A program on a mount that looks in one thread and removes in another is not caught.

**Test.** `tests/mount/test_mistaken_names.py`.
