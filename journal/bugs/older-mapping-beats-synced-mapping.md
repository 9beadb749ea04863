# An older mapped write undid a later one that was synced

Found by an independent tester of the mount.

**How it showed.** Two programs opened different versions of a file, both took a lock, and wrote the same bytes through mappings. The second
called `msync`. The first one's bytes were saved, with no error. A `pread` could also miss the other's `pwrite`. Release 0.4.0 passes this script.

**Cause.** Lock holders share one view, but each has a kernel inode with its own cache. The mount merged their pages, and could not tell which
of two mapped writes came last.

**Fix.** Nothing is merged. Each page is in at most one inode's cache: before one reads or writes it, the other must drop it, which sends it back
first if it is dirty. `fsync` covers all of them.

**Weighed in vain.** One inode for every version cannot keep an open file's version. Making the two exclude each other as devices do would lock a
second SQLite connection out for as long as the first lives. Passing the whole cache back and forth would let one busy reader starve the other.
A truncation that waited for all of the other's pages stalled against that one's reads, so it now claims only the pages that it cuts.
The first version of the fix failed 3 of about 40 stress runs, in which a program did not see its own last write. The likely cause is that a page was dropped and read
again between the kernel's taking a `pwrite` and sending it. A write now first drops its own inode's copy too.

**Cost.** Only such programs pay: six that fought over three pages made about 40% as many calls as on one inode. A tester found it far worse for two SQLite
connections that only read a 20 MB database at once: 12 s against 1.5, and 50 s against 1 with `mmap_size`. FUSE says nothing when a clean page is mapped or
changed, and SQLite opens for writing, so readers cannot be told from writers. Going by the kind of lock would bring the lost writes back for holders of shared locks.
So a file that begins as a SQLite database may be in every cache, a write drops the other copies, and a mapped write to it is refused.
At first two overlapping writes did not wait for that, and the tester read old bytes. Now only a page that the other write may have locked is waited for briefly,
and the writer's own copy is dropped too. A last page that a write fills only in part is dropped after the answer, since waiting would stall every write to a database with
small pages. So the script, whose six programs write at once as SQLite never does, still read old bytes for a moment in 2 runs of 6. Nothing was lost.
`test_a_write_to_part_of_a_databases_page_drops_its_own_copy_before_it_is_answered` is expected to fail.

**Still open.** The kernel ignores a smaller size if the inode changed while it asked. Just after one holder has shortened the file, and while others
use it, another's read can therefore go on past the end, with zeros. It showed twice in 100 s of six processes that did little else. The next
read was right, and so was the saved file. FUSE has no message that lowers a size, and having the mount `stat` its own file could leave it unkillable.
`test_a_read_ends_where_another_holder_has_cut_the_file` is expected to fail.

**Tests.** `tests/mount/test_shared_pages.py`, and in `test_locked_content.py`,
`test_one_holders_mapped_page_does_not_undo_the_same_bytes_that_another_has_synced`.
