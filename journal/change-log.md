# Who writes to the change log, and how far it reaches back

**The problem.** Only synced folders wrote to the log. A `put` or a mount's save waited for the sweep, which takes 17 hours for 50,000 files. So did the edits of a colleague who synced a directory further down. A running folder
did not even learn that such a colleague had begun: 4 of 5 edits had not reached them after 8 s. And the log's 340 records were gone after one busy minute.

**Saves by path.** Each front end could have announced its own saves, but there are five, and a mount saves by cap long after it looked the name up. So the session notes which directory it met each file in, as it reads or writes any row.
The hint follows the save, since one that came first would send readers to look too early. No call waits for it. A command does before it exits, for one more small save, and only if a directory above is synced. A busy session adds at most three saves a second to each log.

**From below.**

| Option | Verdict |
|---|---|
| Put the upper log's write cap in the shared directory | The colleague could then read when, and how much, the owner works, and erase hints |
| The owner listens to the lower logs (**chosen**) | Each watch costs about a request a second, so eight are watched and the rest are polled |

The owner has to make the lower log itself, when it sees that the cap was asked for. If the colleague made it, nothing would tell the owner.

**Length.**

| Option | Verdict |
|---|---|
| A longer ring of records | One file that is saved every 2 s fills 1 MB in two days, and 0.5.0 could not read it |
| A new log beside the old | Two saves for each change while any 0.5.0 folder is left |
| The old page, and an archive of distinct hints behind it (**chosen**) | 339 of 340 saves touch only the first page. In a test, 49,500 records of 100 files took one page. A 0.5.0 writer drops the archive, which readers see as a gap |

**A slip.** `waiting.wait` sets its event when the time is up, so the first listener never polled. The test with ten shared directories found that.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### The log and the sweep

- The *change log* is a file to which each device adds what it has changed (`client/directory/hints/change_log.py`). A session tells the logs of all directories through which it has
  reached the file, after the save has returned (`hinting.py`). A command waits up to 2 s for that before it exits. A folder listens to its own directory's log and to those below, and gives each shared directory one (`changes.py`).
- The *sweep* asks one holder of one file every 0.87 s. The first device to find a change that way adds it to the log.

A log reaches back over at least 65,000 changes, in which repeated saves of one file count about once. A device that has missed more checks every file.

An idle folder keeps at most 20 sessions and sends at most two requests a second, whatever its size. Each of up to seven shared directories in it adds ten sessions and about one request a second.
