# Open: an older mapped write undoes a later one that was synced

Found by an independent tester of the mount.

**How it showed.** Two programs opened different versions of a file, both took a lock, and wrote the same bytes through mappings. The second
called `msync`. The first one's bytes were saved, with no error. Release 0.4.0 passes this script.

**Cause.** Since lock holders share one view, `Pages._own_part` merges their pages. It cannot tell which of two mapped writes came last.

**Tried or weighed in vain.** Letting the synced one win would drop a later unsynced write in silence. Failing with `ESTALE` is the next thing to try, once it is
known that SQLite's `-shm` file never gets there. A `pread` through a dirty mapping's node can also miss the other's `pwrite`.

**Test.** `tests/mount/test_locked_content.py`: `test_one_holders_mapped_page_does_not_undo_the_same_bytes_that_another_has_synced`, expected to fail.
