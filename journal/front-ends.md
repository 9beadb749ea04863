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
