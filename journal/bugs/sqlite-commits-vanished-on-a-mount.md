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
| WAL, two connections | After one's save of the log had failed, it went on reading its own failed frames where the other had since committed |

**Cure.** `frontends/mount/commits.py` saves within each step that SQLite cannot take back, and a database is never saved ahead of its journal. A refused commit in a WAL is taken back, so the connection goes on as on a full disk. A log that has failed for good cannot be read once another connection has opened it. The index of a WAL goes on working if it cannot be saved, since SQLite makes it anew. A refusal of it had locked new connections out.

| Tried | Outcome |
|---|---|
| Knowing a commit by a write of 24 bytes | Lost one of 18, since the kernel splits writes |
| Knowing it by the end of a frame that has a size | Saves too early if the transaction has overwritten its own frames. SQLite then writes the checksums last |
| Failing the write and dropping its frames | The kernel reported the first part of a split write as done. SQLite wrote the rest again, which no longer looked like a commit and succeeded. So that write fails too |
| Knowing a database only by SQLite's locks | A second tester used `nolock=1` and `vfs=unix-dotfile`, and got a malformed database. It is now also known by its first bytes, or by its log's being opened |
| Refusing a `write` once the unsaved changes exceed the free quota (argued) | It knows nothing of outages, the ceiling or other devices |
| Saving every write to a locked database (argued) | It would show the commits of a program that has no journal, never syncs and never unlocks. But the mount cannot tell that mode beforehand, and a failure would leave half a transaction in modes that are now saved whole |

That last mode (`MEMORY` or `OFF`, with `synchronous=OFF` and `locking_mode=EXCLUSIVE`) is not safe on a disk either, where a crash of the program can damage it. Its commits are saved at once if they grow the file, which is what a quota refuses. Others wait for that, for 5 s of rest, or for the close.

**Cost.** Each commit now waits for a save, or with a journal for two or three. Not syncing no longer makes commits quick. These are commits a second by `python bench/sqlite_commits.py`, on 32 quiet cores and loopback, in three runs in turn:

| Journal and syncs | 0.8.0 | Now |
|---|---|---|
| WAL, `NORMAL` | 394, 511, 517 | 112, 125, 113 |
| WAL, `OFF` | 437, 583, 516 | 120, 124, 121 |
| WAL, `FULL` | 113, 137, 129 | 113, 144, 120 |
| `DELETE`, `FULL` | 15.0, 16.5, 15.4 | 14.4, 15.8, 14.4 |
| `DELETE`, `OFF` | 19.9, 21.3, 20.0 | 16.0, 18.4, 15.6 |
| `TRUNCATE`, `NORMAL` | 22.4, 25.1, 24.2 | 22.8, 24.0, 24.1 |
| `MEMORY`, `OFF` | 175, 206, 197 | 76, 80, 79 |

**Tests.** `mount/test_commits.py`, in 47 modes, with and without room.
