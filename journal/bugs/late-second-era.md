# A late joiner could begin a second era

**Found by** a reading of the project's own notes, which said that it costs a new file a `revive`.

**How it showed.** It did not show. A script that publishes such a bid after a file was made reads the file, on 0.4.0
too.

**Cause.** The holders' disks have vouched for earlier eras since the note was written.

**Fix.** None was needed.

**Cost.** None.

**Test.** `tests/simulation/test_repeated_losses.py`
