# SQLite's confirmed commits vanished on a mount

**Seen.** By an independent tester of the connectors. With 600 kB of the quota free, a database in WAL mode with `synchronous=NORMAL` confirmed 30 commits of 20 kB and kept none. With room enough, but four servers killed before the close, 40 commits went the same way.

**Cause.** A mount saved at `fsync`, at `close`, when the last lock went, or after 5 s without a write. A disk keeps a write that it has taken, so SQLite can do without all of those. Its commits piled up and were refused as one save, and SQLite ignores the errors of `close` and of its last checkpoint.

Going through the other modes showed more of the kind:

| Mode | What was lost |
|---|---|
| Any journal, `synchronous=OFF` | The journal was removed or emptied while the database was unsaved |
| `TRUNCATE` with `NORMAL`, in exclusive mode | The emptying of the journal was unsaved, so the old journal undid the commit |
| WAL, `synchronous=OFF` | The log was begun anew, or removed, after a checkpoint that was not saved |
| `MEMORY` or `OFF`, `synchronous=OFF` | The database was saved only after the unlock had returned |
| WAL, two connections | After one's save of the log had failed, it went on reading its own failed frames where the other had since committed, and its last checkpoint copied them into the database |

**Cure.** `frontends/mount/commits.py` saves within each step that SQLite cannot take back, and a database is never saved ahead of its journal. A refused commit in a WAL is taken back, so the connection goes on as on a full disk. A log that has failed for good cannot be read once another connection has opened it.

| Tried | Outcome |
|---|---|
| Knowing a commit by a write of 24 bytes | Lost one of 18, since the kernel splits writes |
| Knowing it by the end of a frame that has a size | Saves too early if the transaction has overwritten its own frames. SQLite then writes the checksums last |
| Failing the write and dropping its frames | The kernel reported the first part of a split write as done. SQLite wrote the rest again, which no longer looked like a commit and succeeded. So that write fails too |
| Refusing a `write` once the unsaved changes exceed the free quota (argued) | It knows nothing of outages, the ceiling or other devices |
| Saving every write to a locked database (argued) | It would show the commits of a program that has no journal, never syncs and never unlocks. But the mount cannot tell that mode beforehand, and a failure would leave half a transaction in modes that are now saved whole |

That last mode (`MEMORY` or `OFF`, with `synchronous=OFF` and `locking_mode=EXCLUSIVE`) is not safe on a disk either, where a crash of the program can damage it. Its commits are saved at once if they grow the file, which is what a quota refuses. Others wait for that, for 5 s of rest, or for the close.

**Cost.** Each commit now waits for a save, or with a journal for two or three. Not syncing no longer makes commits quick. `python bench/sqlite_commits.py` measures it.

**Tests.** `mount/test_commits.py`, in 43 modes, with and without room.
