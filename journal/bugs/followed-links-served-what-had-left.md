# A followed link served what had left its folder, and ended without a word

**Found by** an independent reviewer of 0.8.0, and independent testers of sharing and of large trees, on real processes.

**Seen.** A file that was moved out through an inner alias stayed downloadable, and new files did not appear. Once the folder had over 10,000 files, nothing was ever dropped again. After `share remove`, a link to a file stayed in `link list` although it opened nothing.

**Causes.**

- The list is renewed by a process that has read the folder's mark on its way to a change. A path from an inner alias begins below the mark.
- A renewal that could not list everything left the old list in force.
- The gateway refused a file with the trash's notice, but not the original that a move out of a share has closed. So the list was the only guard.
- Only folders were renewed, so nobody looked at a followed file again.

**Fix.** The gateway refuses a closed original, so what has left is not served whether or not the list is renewed. A process that came in by an inner alias or a link reads the member's links after it changes a directory. A renewal that cannot add files still drops those that have gone, and the page says that its list is partial. A renewal that finds what a link follows to be gone deletes its record. The command that caused that names the link, and `link list`, the app and the page say "ended".

**Options.** Searching for the alias's place at each save would tell exactly whether a followed folder lies above, but reads the whole tree. Reading the list of links costs one small file.

Only a file's writers can read the verdict of its move, so a gateway cannot tell a finished move from one that was called off. Comparing the two headers' times fails, since closing keeps a file's time. It refuses both, and making a link takes the stale mark off.

At first a link to something in the trash was only marked as ended, and worked again after a restore. An independent tester of the change showed that its member, told that it had ended, would never revoke it.

**Cost.** One read, after the command has done its work, for changes of names through such an alias. After a move out of a followed folder has failed half-way, an existing link refuses those files until they are saved again or a new link is made.

**Left.** A change by a directory's bare cap does not renew the list at once. The name of what it moved out stays visible until the next renewal, but not its content.

**Tests.** `links/test_followed.py`.
