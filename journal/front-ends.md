# The command line, the blocking API and fsspec

## One implementation

The async API has all the logic. The blocking API forwards each method to a loop on another thread. Running the loop
in the caller's thread would save the hand-over, but was not built: nothing would run between calls, so the last three
servers would miss saves and a long read's pin would lapse, and it cannot work inside Jupyter's loop. The hand-over cost 0.1 to 0.6 ms a call
in `bench/frontends.py`, on a busy machine.

The thread had a trap. Python shuts every thread pool down when the main thread ends, before other threads and exit
handlers have finished, and large saves use the pool. The loop's pool now runs the work itself from then on.

fsspec's defaults were wrong here in four places, each now a test: `isfile` answers False when the grid is unavailable, `rm`
walks into linked directories, `mv` copies and so changes the cap, and the error for a pattern without matches shows the cap.
Its buffered file class cannot edit in place, so the file objects are raw streams under the `io` module's buffers.

## Start-up

The first table showed the blocking API and fsspec within a millisecond of the async API on small operations, and the command line
150 to 190 ms behind. Connecting to ten servers and saving was about 20 ms of that; the rest was Python starting and stopping.

The guess was that the directory code should load lazily, but it took 5 ms of about 70 in imports. The garbage
collector mattered more. Medians of 40 interleaved runs of a 4 KiB `write`, on a busy machine:

| Variant | ms |
|---|---|
| plain | 162 |
| objects frozen before exit | 139 |
| collector off throughout, and frozen before exit | 127 |
| collector off, and `os._exit` | 127 |

`os._exit` gained nothing more, and a mount or a server cannot run without the collector. So it is off while a command
imports, and those objects are then frozen: 172 ms before and 149 after, in a later run. Importing `asyncio`, `ssl` and `argparse` alone took 55 ms.

A second pass found about 110 ms, of which 65 are Python and the libraries, whatever this project does. Not importing
`json`, `tempfile`, `shutil` and the IDNA codec, four fewer dataclasses, and connecting without uvloop's thread pool
left a `write` at 111 ms and took a `get` from 104 to 100 (medians of 40, in turn). This time `os._exit` did help:
101 and 95. A resident process behind a thin command would be far quicker. It was not built, because it would
keep caps in memory and stay running after the command.

On the slower benchmark machine the change is within the noise: medians of 153 to 178 ms against 152 to 213, and the slowest
of 20 still take 206 to 252. There, importing the libraries alone takes 81 to 87 ms, and 118 to 138 at the slowest.
In a slow spell of that machine a `write` took 18 ms to start Python, 181 to import, 31 to connect and save, and 10 to end.

## Closing after an exception

fsspec, pandas and text wrappers call `close` in the same way whether or not their work failed, so half a table replaced a whole one.
The only sign is the exception being handled, so `close` discards the content if there is one that was not there at opening. Doing that quietly
would lose the data of a program that closes on purpose in a handler, so it raises the exception again.

## Patterns in fsspec

`mv` had rules of its own, and flattened `s/*/x.csv` into one file. fsspec's abstract suite has no tests for `mv`, so it is
now compared with fsspec's `copy` on a local folder, for forty pairs of source and target. That found one more difference:
`s/**` matches `s` itself, and means its contents.

fsspec's own rules lose files too. Any name with a bracket is a pattern, so `mv("scan[1].txt")` moved `scan1.txt`; and a list of
sources is flattened with no look at collisions. Overriding only the expansion was not enough, because `copy`, `get` and `put`
test the text for brackets again to choose the target. They now get finished lists from one planner.

pyarrow wants a listing of `home:shifts` to start with those letters. Dropping the slash after an alias everywhere was rejected:
fsspec finds a name by cutting at the last slash, and the documented result of `glob` has it. Only `ls`, `find` and `info` answer
in the caller's spelling.

A finalizer for each instance's thread was rejected as well. Instances are in reference cycles, so it would run inside the garbage
collector, possibly on the thread that it has to join. They share one connection instead.

## An upload that outlasts its client

A 230 MB `PUT` takes 307 s or more at 20 Mbit/s, and rclone waits 300 s for the answer. It then sends `DELETE`, and the file again.

| Option | Outcome |
|---|---|
| Interim `102` answers | Go's timeout is for the final header, and they do not restart it. Not built |
| Read the body only as fast as it can be saved | A version's parts go out under its signed root, which needs the whole body first |
| Cancel the save when the client leaves | Stops the waste, but never finishes |
| **Go on saving, refuse the `DELETE`, and read the retry slowly until the first is done** | Chosen. The retry finds nothing that differs |

The refusal is 409, since rclone repeats a 423 until it succeeds. The same `DELETE` follows a `PUT` that fails, for a full quota
say, and took the old content with it; so it is refused then too.

The first run in the field still sent the file twice. WsgiDAV's directory pages look up the path of every request as it arrives,
so the retry remembered that there was no such file, and made a second. The test had used a file that existed.

## Caps through WebDAV saves

Office moves the old file aside before the new one has its name. Acting at that second step would need a full copy for the
backup, and would be wrong for someone who archives a file and starts a new one. Acting when the old file is deleted costs only the
change, and by then it is clear that nobody wants it. `DELETE` followed by `PUT` could be covered only by delaying every
deletion, and would hand new content to a cap that its owner had just taken back.

## Many small files through rclone

For each file rclone sends `MKCOL` for its folder, `PUT`, and `PROPFIND`, with four files at once. The tree below has 1,403 files and
53 MB, and the line is 20 Mbit/s at 40 ms (`python -m bench.field webdav tree --easy --servers 10`). The machine was overloaded
throughout, so the counts are firmer than the seconds.

| Step | Round trips a file | A tenth of the tree | Sent |
|---|---|---|---|
| 0.1.0: every name of a path in turn, for each of WsgiDAV's lookups, and the time as an edit of its own | dozens | 40 s | 31.4 MB |
| One lookup a request, all its names at once; the time in the entry that is made | 7 | 24 s | 30.4 MB |
| The file's version asked along with its path; the device's cache | 6 | 21 s | 30.2 MB |
| Keys recorded ahead, along with the previous file's name | 5, and 6 for a quarter of the files | 19 s | 28.3 MB |

The whole tree then took 214 s, and 141 s with `--transfers 16`. The target was 150 s with rclone's defaults, and is missed on this
machine. The 290 MB that are sent need 116 s of the line by themselves, so four files at once would have to keep it 80% busy.

The guess was that round trips were nearly all of it. But a third of the bytes are not content: a save of a directory is a whole
4 KiB page, coded ten ways, or 21 kB. Believing a path for a second, as the mount does, would take away two more round trips. It was
not built: a `PUT` could then land in a directory that another device had just moved away.

## Finer rules, as of 0.8.0

The manual leaves these out, since a user need not know them.

The API:

- `watch` and `follow` give only versions that are known to stay. If a writer dies before that is known, its save comes with the next one. `follow` does not notice an earlier change in a whole save by a release before 0.7.0.
- A `splice` stops at the file's end, and past the end it is a `write`. What an edit's function raises on an outdated version is dropped. Calls that it starts together take effect in order.
- While servers are slow, `drain` also waits until the first edit has started. `Stat.conflicts` counts up to 16, and stays above zero with more.
- An edit numbered 1 is refused if the name has passed to another file while this one lives on as a hard link, if the file or a directory on its path has moved, or if the name's former file has counted NAME. In the last case the file that `create` returned works too.

fsspec:

- A file in mode `r` has the version of its opening, or of an `fs.size` before its first use. A query can fail needlessly, once, if the program last read only the file's schema and it has changed since.
- A file that is closed while any new exception is being handled is not saved, and `close` raises that exception again.
- `mv` merges a directory into one of the same name, and refuses a place that the same call moves. `rm` of a bare cap, and a mapper's `clear`, empty the directory into its trash.
- `get` refuses to write through a symlink under its folder, and nothing reads through one on the grid. `put` keeps a symlink to a directory, unless it is the source itself, and fails on one that leads nowhere.
- DuckDB replaces `tenfold://home:x` by way of `tenfold://tmp_home:x`. That address therefore means `home:tmp_x`, unless there is an alias `tmp_home`.
- A call of `fsspec.generic` that is a program's first use of the grid cannot be cancelled, which is why it may change nothing. Its `rsync` raises if it fails to copy a file.

WebDAV:

- `If-Range` with a date gets the whole file. A file that another device makes under a name during a `PUT` gets the upload as its next version.
- What a `MOVE` has sent to the trash is put back if the rename fails. While a `COPY` runs, what replaces another kind of entry is named `being copied …`. A file with other hard links is replaced, and those keep their content.
- `DELETE` gets 409 for 5 s if the client has just found the same file under the other Unicode form of its path, which rclone would take for a copy. In a linked directory it also removes an old file whose name one of this process's has taken.
- A lock's holder has read the file again after a whole `GET` with the lock's token, or from the same address, user name and `User-Agent`. One that is broken off does not count, unless the connection's buffers had taken all of it. The locks rest on WsgiDAV 4.5.

## Details that the manual leaves out

A 230 MB file reaches the WebDAV server in a second, and then takes five minutes to save over a 20 Mbit/s line. rclone gives up after five minutes and tries to delete what it takes for a partial file. That `DELETE` gets 409.
