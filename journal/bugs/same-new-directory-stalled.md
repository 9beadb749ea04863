# Files waited in a directory that two members had both made in a share

**Found by** an independent tester of the synced folder.

**How it showed.** A member and a colleague each made `2027` inside the colleague's linked directory. The member's files in it were not sent until `--release`, since it "may not be the directory that was shared".

**Cause.** Every directory within a link counted as shared, and a shared one with no record was in doubt.

**Fix.** One with no record is in doubt only if it is a link, or a cap of it or of one of its files was given out. Otherwise it has the readers of the directory above, who would have got those files anyway. A doubt about that one still holds them up.

**Test.** `sync/test_links.py::test_a_directory_that_both_have_made_is_one_unless_it_has_other_readers`.

**A leak that this bred,** found by an independent tester of the fix. Under a directory in doubt, a `q1` that both had made was recorded as one. The advised rename then moved the colleague's `q1` along, and sent the waiting files into it.
Outside links it had been so before. Now a new directory under one in doubt is recorded with no identity too. `test_renaming_one_that_is_in_doubt_sends_nothing_to_its_namesakes_inner_directory` shows it.

The colleague's files, which the folder has fetched into the directory, still move with that rename, as any moved file does. None is lost. The next test is expected to fail for that.
