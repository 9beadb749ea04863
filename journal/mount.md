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

That ruled out mfusepy, whose interface is paths: one node for each name. pyfuse3 3.5 has nodes. A file system that does nothing but
answer `stat`, on the same event loop, took in three alternating runs:

| | µs for each request | Locks | Installing |
|---|---|---|---|
| pyfuse3 | 61, 70, 71 | never passed on: the kernel keeps them within the device | no wheel; needs a compiler and libfuse's headers |
| The kernel's protocol, in about 260 lines | 20, 30, 30 | `fcntl` and `flock` | nothing |

The time would be bearable. The missing locks are not, as the next section shows. The price is that the mount is for Linux only.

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
At 40 ms and 20 Mbit/s, median of three, in ms:

| Program | At first | Names guessed from the listing, and opens trusting their lookup | Name and size asked together |
|---|---|---|---|
| `ls -l` of 100 files | 9,912 | 566 | 599 |
| `cat` of a small file | 304 | 238 | 159 |
| change 4 KiB and sync | 353 | 270 | 194 |
| one SQLite `INSERT` | 1,077 | 995 | 1,058 |

The same repeated asking had a first `dd` of 4 KiB move 133 KB, just over a segment; it then moved 102 KB. SQLite is slow on
such a link because its journal is made, synced and removed in turn.

## Unsaved changes on disk

Past 1 MiB, unsaved changes lay as plaintext in a nameless file, whose blocks outlive it on the disk. So did input from a
pipe, WebDAV uploads, fsspec's new files and copies within the grid. All now use the one `ScratchFile`.

| Option | Verdict |
|---|---|
| Keep everything in memory | A file may have 4 GiB |
| A stream cipher by offset | An overwrite reuses keystream, and a disk may keep both versions |
| Seal each block as a chunk is sealed | It needs no new cipher and detects tampering. But 4,137 bytes straddle pages, so a full disk can tear a block, and `openssl speed` gives 4.7 GB/s before the hash for each key |
| AES-256-XTS on 4 KiB blocks | Chosen: 7.5 GB/s, no state for each block, and a hole stays a hole. Whoever could tamper with the file can also read the device's keys |

PyNaCl has no XTS, hence `_xts.c`, which is loaded when a file first outgrows memory. Old and new took turns on eight
cores that also ran the ten servers. In ms, median (worst):

| What | Runs | Plaintext | Encrypted |
|---|---|---|---|
| `tenfold stat`, for the imports | 30 | 78 (85) | 78 (101) |
| `put -` from a pipe, 4 KiB | 30 | 87 (93) | 85 (109) |
| The same, 8 MiB | 10 | 159 (243) | 159 (246) |
| The same, 1 GiB | 3 | 5,202 (6,227) | 5,533 (7,218) |
| A new small file on a mount | 4 | 12 (15) | 11 (12) |
| The same: one SQLite `INSERT` | 4 | 34 (39) | 35 (37) |
| `bench/frontends.py`: 4 KiB write, mount | 3 | 2.0 (2.2) | 2.0 (2.1) |
| Upload of 1 MiB, mount | 3 | 28 (31) | 29 (30) |
| Upload of 512 MiB, mount | 3 | 2,102 (2,124) | 2,146 (2,391) |
| The same, fsspec | 3 | 1,868 (1,881) | 2,011 (2,079) |
| The same, WebDAV | 3 | 1,894 (2,079) | 1,953 (1,961) |
| 512 MiB written anew with 4 KiB changed, mount | 3 | 843 (858) | 918 (927) |
| The same, fsspec | 3 | 600 (656) | 688 (693) |
| The same, WebDAV | 3 | 671 (693) | 776 (784) |

That is about 0.2 ms for each MiB, which shows most where almost nothing is sent.

## Wrong guesses

- Setting a file's mode saves its directory, which moved the directory's time after rsync had set it. Such a save now keeps the time.
- Retrying a failed save in the background seemed kind. It could save what `close` had already reported as failed, so retries stop once a program is told.
- Bringing a file up to date at every lock would have changed it under a shared lock that was being upgraded. Only the first lock does so.

## WebDAV

WsgiDAV's defaults could lose a file in five ways, each now a test. It takes an upload that was cut short for a whole one. It creates
the file before the body arrives, and checks `If-Match` only then. It deletes a destination before moving, even one that contains the
source. And it cuts a destination's name at `?` or `;`, so that another file is overwritten.

## Finer rules, as of 0.8.0

The manual leaves these out, since a user need not know them.

- A file that was replaced, or was removed while new and empty, is freed a moment later. What programs on this mount still write to it goes with it when they close it. If the mount is killed first, the next device to use that directory frees it.
- "File exists" is also the answer to renaming a file over the other Unicode form of its name, and to removing a file that a program did not make and has reached by both forms, or whose directory it has just listed by the other. Two separate programs may each use their own form.
- A link `share` leads to `.linked-share`, which no listing shows.
- While a program writes to a file or locks it under one name, a descriptor of another shows that name's mode and time, and setting them changes both.
- A follower's own device's appends are saved before it sees them, so in an outage reading them fails with `EIO`. `fstat` shows the version that is open.
- After another device has moved an open file to another directory, `fchmod` and `futimens` search the mount for it. They fail with `ESTALE` if it has left the mount, or gone into a linked directory.
- Readers that have the writers' version open share their content, except that those who came first must all have used one name. If nobody has locked the file, its readers and those who have mapped it keep their version when another device saves, and the writers beside them stay on it and can only append.
- From Linux 6.6 a reader without a lock keeps its version if it came after a program that locks, and the file has not shrunk. `sendfile` and mappings get the new version or an error, so `close` fails unless `read` has reached the end since.
- An older descriptor for reading and writing that has never locked gets `ESTALE` if it reads or seeks to the end, unless it appends. One that has kept its version cannot read while its process holds an `fcntl` lock.
- No conflict is kept if the programs that have not locked since the other device's save were certainly idle. Processes that share a descriptor count as one program when one of them locks it. With no room for the copy, the save fails with `EDQUOT`.
- With a read cap, a shared `fcntl` lock waits for another device's lock, unless the file is an SQLite or DuckDB database. SQLite may lock an empty file.

## Details that the manual leaves out

If git refuses to pull a commit that changes only a name's form, move that file away and pull again.

Renaming over a file waits for a save of it that is under way, and the directory waits too.
