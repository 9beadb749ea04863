# An open file on the mount has one identity

## The problem

Five expected failures, all in plain use, had two causes.

| What showed | Cause |
|---|---|
| A read went past the end with zeros; a lock holder read an old page; a time that was set did not show | Programs that opened different versions had a kernel inode each, and so a page cache and a size each |
| An append to a replaced file landed in its successor; a removed file came back as a conflict copy | A descriptor held a cap, which follows pointers, and its file was kept alive on the grid until it was closed |

Three rounds of fixes had made `pages.py` 276 lines that passed single pages between caches, with three timers and a special case for
SQLite. Removal waited up to 2 s for a save. See `bugs/older-mapping-beats-synced-mapping.md` and `bugs/removed-file-comes-back.md`.

## Inodes

| Option | Verdict |
|---|---|
| An inode for each version, sharing one view | What we had. FUSE cannot lower another inode's size, or say whether a write has a page locked |
| The same, with the inodes excluding each other | Locks out a second SQLite connection in WAL mode for as long as the first lives |
| One inode for everybody | A reader in mid-file would get two versions mixed |
| One inode for all who write or lock, and others only for readers | Chosen. The kernel keeps them coherent, and `pages.py` has about 50 lines |

The common inode has to move to the newest version when anyone opens the file. Doing that only for writers looked kinder. But then a new
reader beside an idle writer could never lock, however often it reopened, and `sqlite3 -readonly` would fail for good.

Moving it takes away the check that made an outdated write fail, since the view is now current. So the check is on the descriptor.
Failing the whole view at such a write would punish the programs that had done nothing wrong. Three details came from reading how the kernel writes:

- A mapping's page comes back through one of the descriptors that have a mapping, not the one that changed it. So without a lock, any outdated
  descriptor that could have a mapping fails the save. Under a lock that would stop two programs that count in turn, so there the page is believed.
- A program could write to its outdated mapping and then lock, which would launder the page. Such pages are collected before the lease is taken.
- A refused `write` is already in the kernel's cache. Its pages are dropped, and if one comes back dirty, the save fails.

Letting an older reader lock, and failing its reads at the next write instead, would refuse less. The mount does not hear of mapped writes, so it would
sometimes read old bytes under a lock. The lock is refused.

**Wrong guess: one inode ends the zeros.** The test passed. The same test with the file cut by another device, before the lock, still read 4,095 zeros:
a lock's answer carries no size, and the kernel ignores a short read that a write has overtaken. Ordering reads and writes in the mount leaves a gap, because the kernel
ends a write after the answer. The mount now runs `stat` on the locker's descriptor, in another process, and only when a lock has brought a smaller version.

**The first version tore reads.** A tester copied a file that a daemon had open for appending. Another device replaced its content, a third program
opened it, and the copy was half of each. Failing only that reader's reads is not possible, since the next program refills the cache that it shares.
Opening readers past the cache helps only those who come after the writer. So an open now leaves such an inode behind, as it does one under a lock: its writers can
still append, and a new inode becomes the common one. A file that programs here have locked still moves, as it always did at each lock. Otherwise one `cp` could
cost an idle SQLite connection its locks.

**A lock covered another program's mapping.** One program uses a file, another device saves it, and a second program here locks and maps it.
The first then writes to its mapping without a lock. We ran four orders with real processes:

| The first program's write | Local disk | 0.5.0 | One inode, at first | Next |
|---|---|---|---|---|
| It had mapped the file and never locked; the holder opens after the save | lands | `ESTALE` | lands | `ESTALE` |
| The holder had opened before the save | lands | lands | lands | lands |
| The first had once locked | lands | `ESTALE` | lands | lands |
| The first had only read, and maps after the holder's open | lands | `ESTALE` | lands | lands |

Where it lands, it changes only its own bytes of the new version. Refusing every page while an outdated descriptor is open would close all four,
but would fail programs that lock correctly and take turns. So a mapping now keeps its version as a reader does, and the holder gets another inode.
FUSE does not tell of mappings; `/proc/PID/maps` of the opener does, and if that cannot be read, the outcome is a local disk's. The cost is that such a program's first lock
is refused while another writes to the newer version. A reader that does not lock a file which others lock got parts of two versions on the disk too,
and in 0.5.0 after a lock. Now an open is enough. It drops no save, so we left it.
The writes that land now keep what they overwrite: see `bugs/lock-covers-anothers-mapping.md`.

**Followers.** `tail -f` beside a local appender used to get the two devices' appends in an order of its own. Moving the inode under it would have repeated
or skipped bytes. Now its read saves the local appends first, so there is one order, and `following.py` is gone. That read waits for a save, and fails in an outage.

## Ending a file

A descriptor resolves its name once and never follows a pointer. We had assumed that an open file must stay on the grid. But a pinned version outlives
its file: 30 MB were read whole 40 s after the deletion. So the file ends at once, other devices' saves fail aloud, and nothing needs rescuing later.
A save of the mount's own that fails meanwhile waits to hear whether this mount ended the file, and if so stays local. The save waits for the removal, and no longer the other way round.
A rename over the file still waits for a save that has been sent, since both are saves of one file.

The lease now goes with the file too, and a lost lease stops all changes in its directory. So an ended file's lease is not checked, or `flock x sh -c 'rm x; ...'` would fail.

## The repeated open

The kernel repeats an open once after `ESTALE`, and the name could lose its file again in between. Making the inode stand for the next file covered
replacements only. A lookup may answer with any inode, so the second lookup now opens the file, and the second open collects the handle.
The same step brings a second name, or a renamed file, to the common inode.

One of 427 opens still failed beside a loop of `rm`. After "no such name" for a name that it remembers, the kernel asks once more, and we had dropped the open by then.
An open can still fail if its one repeat was spent on a swapped directory or symlink, and the file then needs another inode as well.

## Checks

Two mounts on ten local servers, 15 s for each line, on a busy machine. The counts show coverage, not speed.

| Load | 0.5.0 | Now |
|---|---|---|
| `rm` in a loop beside three appenders | 29 conflict copies in 185 removals | none in 191, and no failed open |
| Counting without locks, by `pwrite` and by mappings | 567 confirmed, all there | 1,012, all there |
| Counting under `flock`, in Python and with flock(1) | 311, all there | 454, all there, none refused |
| SQLite in each of six journal modes: four writers, two of them with two connections outside WAL mode, and two read-only checkers | not run | 872 commits, all there, no error |
| `tail -f` beside appenders on both devices and `cat` | not run | 1,341 lines, as in the file |

git, vim and rsync worked as before. DuckDB did not, and had not: see `bugs/duckdb-reads-before-it-locks.md`.
The rules depend on the kernel's caches, which a model would only have guessed at. Seeded random histories run on a real mount instead, in `test_two_devices.py` and `test_shared_pages.py`.

Three tests that mocked the passing of pages became one in which six threads write and read one page. The tests of a repeated open now take the kernel's steps through `Opening`.

## Details that the manual leaves out

When another device has saved a file, a descriptor on the mount that was opened before the others moved to that version follows these rules.

A descriptor from before then may have read the older version, so it must not mix the two:

| If such a descriptor | Outcome |
|---|---|
| Writes or truncates | It gets `ESTALE`, until it has taken a lock. It can still append |
| Reads on without a lock, as `cp` of a database does | It keeps its version, or gets `ESTALE`. With `sendfile` or a mapping, that may come only from `close` |
| Has kept its older version, and asks for a lock | It gets `ESTALE`, and must open the file again |
| Writes through a mapping without a lock | The save fails with `ESTALE` |
| Does that while another program here holds a lock | Linux does not say whose mapping it was. So the write is saved, and the version that it overwrites is kept as a conflict |

`tenfold conflicts PATH` lists those. Each is a whole copy, and counts against the quota until you clear it. Programs that stay busy between their turns can cause needless ones, unless they close the file.
