# A hard link that was gone kept its file's caps alive

**How it showed.** In 3 of 4,000 random histories a cap showed content that had no name. A `mv -f` onto one hard link, or its `rm --final`, had died after taking the name and before
taking its token out of the register. `rm --final` of the last name then succeeded and left the caps working, a save by renaming left them on the old text, and `unshare` refused.

**Cause.** 0.5.0 got all three right. It searched the member's trees for any token that was not in use. That search was taken to be only for its moves, and went with them.

| Option | Verdict |
|---|---|
| Search for every token that is not in use again | One hard link in a removed tree would make each such command read all directories, for 30 days |
| Let the token depend on the move's verdict | A removal has no verdict, and would cost two more saves to get one |
| List the token as `ending`, in the save that already takes it out of use, and search only for those | Chosen. Only a kill, a race or a mount that holds the file leaves one |

**Cost.** One more save if the name was not in use. If the command is called off, the mark stays with the name and causes needless searches. A row out of the member's reach is not found, and `rm --final` says so.
A link inside a tree whose final removal was killed is not marked: as in 0.5.0, it counts until someone lists the directory above.

**Test.** `tests/names/test_finds.py`: `test_a_hard_link_that_a_killed_command_has_ended_does_not_count`.
