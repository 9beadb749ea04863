# The mount: what two devices may do to one file

## The problem

The grid saves one file atomically. Programs assume more: that a file does not change under their locks, that a page they
have cached is still true, and that a journal beside a database belongs to that database. Two devices break all three silently.

## One version for each open

Passing each write through would let a page that was read before another device's save be written back after it. So an open file
is a pinned version plus local changes, and a save is refused unless the grid still has that content. Content is compared, not
version numbers, because a losing writer may save an empty version to learn its own fate. Appends are exempt: they depend on nothing.

The kernel keeps one page cache for each node, so a later open could not see a newer version without changing it for earlier
ones. An open of an outdated node therefore answers `ESTALE`; the kernel looks the name up again and is given a new node. It
retries only once, so the second open accepts the version that the first one found.

That ruled out mfusepy, whose interface is paths: one node for each name. pyfuse3 has nodes, but had no wheel, so installing it
needs a compiler and headers. The kernel's protocol is a stable set of structs, about 230 lines with its loop, and runs on the grid's
own event loop. Neither library was timed. The price is that the mount is for Linux only.

## Conditional saves are not enough

They protect one file, and SQLite uses two or three. The loser of a race leaves a hot journal of old pages, which the next to
open the database rolls back onto the winner's newer one. Every save in that story passes its condition.

Four processes on two mounts moved units between rows, so that the sum stayed 0, and noted each commit that returned:

| Locks | Journal | Run | Commits | Errors | Commits lost | Final sum |
|---|---|---|---|---|---|---|
| within each device | rollback | 30 s | 173 | 126 | 2 | 2 |
| within each device | WAL | 30 s | 312 | 48 | 32 | 0 |
| lease | rollback | 100 s | 771 | 0 | 0 | 0 |
| lease | WAL | 100 s | 1,616 | 0 | 0 | 0 |
| lease, with mounts paused or servers killed | rollback | 100 s | 549 | 1 | 0 | 0 |
| the same | WAL | 100 s | 1,077 | 2 | 0 | 0 |

`integrity_check` said "ok" in every row. The first two are the mount with `Locking._prepare` making no lease.

So locks cross, by a lease in a small file of its own, which needed nothing new from servers. Any lock takes the whole lease,
since WAL's shared memory cannot be shared. A sleeping laptop may wake in mid-transaction, so a lost lease stops changes to the
whole directory, journal included. The other design, not built, had no clock: each lock would rewrite the database and so fence the other
device. But then a mere reader aborts a live transaction.

The cost is two saves for each burst of locks, and 15 s for each locked file after a device dies. A WAL database has two, and took 41 s.

A read cap cannot take the lease, and deriving the lease from it would let any reader break the writers' locks. So a
read-only mount could show a half-written database just after its journal had gone, or a new WAL over an old database.
Now each look at a locked file's companions is followed by a check that the locked file has not changed, and reading it
fails otherwise. Both cases are scripts in `tests/mount/test_two_devices.py` that gave wrong data before. They are rare by
chance: in 20 s beside 20 to 30 commits a second, neither the old code nor the new gave a wrong sum. The price is more
errors on a busy database:

| Journal | Before: right, errors | After: right, errors |
|---|---|---|
| `DELETE` | 540, 127 | 509, 143 |
| `TRUNCATE` | 522, 43 | 447, 131 |
| WAL | 783, 1 | 531, 25 |

## Speed

On loopback the first version met its targets. A slow link showed what that hid: every lookup was two round trips, one after another.
`bench/mount.py --link 40,20,0`, median of three, in ms:

| Program | At first | Names guessed from the listing, and opens trusting their lookup | Name and size asked together |
|---|---|---|---|
| `ls -l` of 100 files | 9,912 | 566 | 599 |
| `cat` of a small file | 304 | 238 | 159 |
| change 4 KiB and sync | 353 | 270 | 194 |
| one SQLite `INSERT` | 1,077 | 995 | 1,058 |

The same repeated asking had a first `dd` of 4 KiB move 133 KB, just over a segment; it then moved 102 KB. SQLite is slow on
such a link because its journal is made, synced and removed in turn.

## Wrong guesses

- Setting a file's mode saves its directory, which moved the directory's time after rsync had set it. A time that was set is now carried over.
- Retrying a failed save in the background seemed kind. It could save what `close` had already reported as failed, so retries stop once a program is told.
- Bringing a file up to date at every lock would have changed it under a shared lock that was being upgraded. Only the first lock does so.

## WebDAV

WsgiDAV's defaults could lose a file in five ways, each now a test. It takes an upload that was cut short for a whole one. It creates
the file before the body arrives, and checks `If-Match` only then. It deletes a destination before moving, even one that contains the
source. And it cuts a destination's name at `?` or `;`, so that another file is overwritten.
