# A database belongs to folders or to mounts

**The problem.** SQLite finds its log by the database's name. A synced folder that saves, renames or deletes a database while a program on a
mount begins a log parts the two. Release 0.5.0 had the folder take the mount's lease. Four expected failures showed what that left: a commit
lost when the folder was suspended during a rename, one lost far over quota where no lease can be saved, folders that silently lacked commits
after a directory's rename, and refusals after about 170 leases at a full quota.

**The cause.** A lease can fence a save of its own file. A rename is a save of a directory, and no server can make it depend on the lease.

| Option | Result |
|---|---|
| Check the lease after the rename, and rename back | In 0.5.0. It took three rounds of fixes, and a log begun just after the check was still lost |
| Hold the leases of all databases under a renamed directory | Tried for 0.5.0. Abandoned leases undid 11 to 16 of 20 deletions by a colleague |
| Rename without a lease when there is no room for one | Tried for 0.5.0. A journal stayed under the old name, so uncommitted rows were kept |
| One side only may change a database, by a mark in its header | Chosen. It needs no timer, and a suspended device holds nothing that can lapse |

**Unmarked databases.** Those of 0.5.0, and any from `put`, have no mark. Giving all to mounts would turn every existing folder's next commit into a
conflict copy. Giving all to folders would make every mount's database read-only. So the first side that changes one claims it, by a save that
alters neither content nor `last_change`, and so is no edit to other folders. A mount of 0.5.0 already named its lease in each locked save, and that
counts as the mounts' mark. The claim needs no room: unmarked databases are saved, renamed and deleted 11 MB over a 1 MB quota.

A claim at the mount's first save would come too late. A commit in WAL mode neither saves nor write-locks the database, so the mount claims at the first
lock of any kind from a writable descriptor. The cost is that merely reading an unmarked WAL database on a mount takes it from the folders.

**What the mark does not cure.** A mount's own database can still have a directory above it renamed just as it is opened, by a folder or by `tenfold mv`.
The log moves along, so nothing is lost, but SQLite skips its checkpoint. Refusing every such rename would only send the member to `tenfold mv`,
which has the same race. What was wrong was the folder's "all synced", and it said that also while a program simply had the database open, or had crashed. A folder
now watches each `-wal` on the grid, and lists the database as waiting while that holds anything.

**Side files beside a folder's database.** SQLite makes a `-wal` and a `-shm` even to read, and a reader cannot remove them. Once the database is renamed, folders
fetch the empty log as an ordinary file. That is harmless, and stays. Leaving out every empty `*-wal` would hide members' files. Having the folder remove both first was tried: with a reader
still open it worked for a deletion, but after a rename they were there all the same, for a reason that was not found. A log with commits gets there only if the directory is swapped under a program that has another database open. No mount can
play it in, so the status no longer says to wait for that, but how to save it.

**Where the system cannot tell.** `Folder.is_being_written` answered "no" on disks that do not tell, so a replaced file was deleted while a program
still wrote to it. The first trial changed that one line, and the tests passed. That was not enough: they imitate macOS by setting the folder's flag, but on
real macOS `is_open_for_writing` answered "no" for the probe file too, so the flag said that it does tell. It now answers "unknown" there. Only
imitations of macOS were run. The cost there: replaced files take disk until a restart, a fresh write waits up to 2 s before it is sent, and a WAL database is never replaced.

**Tests.** `tests/sync/test_databases.py` and `test_files_in_use.py`. The tests of taking over a lease and of renaming back went with that code. In their place,
`test_nobody_there_can_begin_a_log_while_it_is` tries a commit on a mount in the middle of each kind of change, with and without a kill.
