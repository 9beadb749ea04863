# A directory's writer can keep a cap through `unshare` (cannot be fixed)

**Found by:** an earlier reading of the code for security.

**How it shows:** A writer turns an entry into a link. `unshare` leaves links alone, so what is saved under that name later is open to them.

**Why no fix is possible:** No changed client is needed. Sam moves `d/f` to a directory of his own, and links it back by its cap. That is,
byte for byte, a tree in which Sam has offered a link to a file of his. The deed does not tell, since a file that Ann made can be given to
Sam. To close that file would destroy it for Sam, and to copy it would silently split a shared file in two. The other two ways are
as inherent: whoever has a write cap can delete the file, which also makes `unshare` fail, or write anything in it, including a pointer.

**What changed:** `unshare` no longer ends silently. It names each link with a write cap that leads out of the tree.

**Test:** `tests/members/test_unfinished_unsharing.py`, `test_links_that_lead_out_of_the_tree_are_named`. In `test_known_limits.py`,
`test_unsharing_takes_back_the_cap_of_a_file_whose_entry_a_writer_has_changed` is expected to fail.
