# Files waited in a directory that two members had both made in a share

**Found by** an independent tester of the synced folder.

**How it showed.** A member and a colleague each made `2027` inside the colleague's linked directory. The member's files in it were not sent until `--release`, since it "may not be the directory that was shared".

**Cause.** Every directory within a link counted as shared, and a shared one with no record was in doubt.

**Fix.** One with no record is in doubt only if it is a link, or a cap of it or of one of its files was given out. Otherwise it has the readers of the directory above, who would have got those files anyway. A doubt about that one still holds them up.

**Test.** `sync/test_links.py::test_a_directory_that_both_have_made_is_one_unless_it_has_other_readers`.
