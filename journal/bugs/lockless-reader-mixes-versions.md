# `cp` of a database on a mount got parts of two versions

**Found by** a developer, and [left](../one-inode.md) at the time.

**Cause.** A reader shares the kernel's cache with those who lock the file, and that moves to another device's version at their next lock, or at any open.

| Option | Verdict |
|---|---|
| Keep the version for the reader, and refuse or delay the lock | An idle `less` would stop a database |
| Open every reader past the cache | All reading becomes slower, and before Linux 6.6 such a file cannot be mapped |
| **Open past the cache only beside a locker** | Chosen. That reader is given its own version. A request for the cache is never answered from it |

A reader that came first is already on the cache. It is failed wherever the kernel asks through its handle: at a page that is not cached, at the file's end, and at `close`.

**The fix bred two bugs,** which an independent tester of it found.

- `{ flock 9; cat; } 9<file <file` read the old version under its lock, and then overwrote a colleague's save. `flock` is a child, so the lock did not seem to cover the shell's other descriptor. It now covers all that the locked descriptor's opener has.
- `tail -f` saw the file shrink, started again, and got the old lines. A read now fails once the file has shrunk.

A second tester broke that repair twice. A descriptor that had read nothing was simply moved, although `fstat` had shown its size; that is undone. And all programs that the mount cannot see passed for one; their readers now fail instead.

A program that has the file open for reading and writing, and never locks, now fails at the file's end too. That costs it a read which would have been whole, if it began after the change: the cache hides where it began. `test_an_fcntl_lock_covers_every_descriptor_of_its_process` and `test_an_outdated_descriptor_cannot_write_until_it_locks_and_hinders_no_other` had such a read, and now expect the error.

A tester of that showed a program which it stops: one that keeps its data open, and locks another file. But that lock never brought the data up to date, so the program read old content unless a third one happened to open the file. The error stays.

**Left.** The kernel serves cached pages without asking the mount, and all who write or lock must share one cache. So a mapping shows the new version, and a program that stops short of the end hears of it only from `close`. If it could write, it does not hear even there, since that error would say that its changes were lost.

**Tests.** `mount/test_lockless_readers.py`.
