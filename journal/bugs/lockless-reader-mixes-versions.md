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

**Left.** A mapping shows the new version. One that came first, reads only cached pages and ignores `close` hears nothing. Nor does a program that has the file open for writing and only reads.

**Tests.** `mount/test_lockless_readers.py`.
