# `put` and `cp` saved the start of one content and the end of the next

**How it showed.** A program rewrote a 60 MB file in place while `put` or `cp` read it. Both exited with 0. `write`, `append`, the API and fsspec read in the same way.

**Cause.** A save noticed only a source that became shorter. A resumable upload compared a part only if it read that twice. `cp` saw the new times afterwards, and only dropped its digest.

**Fix.** In one place, `client/local/steady.py`, through which every save reads a local file. Each read checks the file's size and time. The file is also read through first, and each MiB must have the same checksum when it is sent.
A failure is raised by the read, so it comes before any version takes effect, and no caller needs a check of its own.

| Option | Result |
|---|---|
| Size and times alone | Free, but blind to a write through a mapping, and to one within a tick of the disk's clock |
| Also the inode's time | Sees a restored time, but refuses a file that an editor has replaced by renaming, which the reader still has whole |
| Two readings alone, as in a synced folder | Lets a growing log pass. But a file that is being written anew looks the same, and a command gets no second pass to send the rest |
| Read twice only if the time is recent | A mapped page can be written long after the time was last set |
| Copy the file first | The copy can be as torn, and needs the room |
| Try again instead of failing | A busy file would keep a command for ever |
| **Size, time and two readings** | Chosen |

**Cost.** Processor time of the command, in seconds, for 500 MB on ten local servers. Old and new ran alternately, on a host with a load of 55, so the wall times say little and this is no benchmark.

| | 0.5.0 | With the check |
|---|---|---|
| A new file | 5.7, 5.7, 5.7 | 5.9, 6.4, 6.1 |
| Again, with 3 bytes changed | 3.5, 3.5, 3.6 | 3.9, 4.2, 4.0 |
| Again, with 3 bytes inserted | 3.2, 3.3, 3.0 | 4.0, 4.3, 4.0 |

That is 1 to 2 s for each GB, and a second reading from the disk if the file does not fit in memory. This also refused a log that grew during the save. [A later fix](live-log-is-refused.md) saves that, and changes the checksum.
No reader can tell that a writer has paused halfway for the whole reading.

**Tests.** `tests/members/test_changing_sources.py`, of which 40 of the first 61 fail without the fix.
