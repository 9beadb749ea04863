# With four filled disks, a file whose edit fails could not be read

**Found by** an independent tester of the operator's tools.

**How it shows.** Another program had filled four of ten data disks, and members' edits had [used up the ballast](edits-use-up-the-ballast.md). Over half of the reads of files whose edits had then failed said "a save is unfinished".
All were read within 10 s of there being room. 0.4.0 read them all.

**Cause.** A device with a standing claim sends its edit at once, and six holders store it. A read shows such a version only once seven know of it, or seven deny it. The other four have no room to record even its header.

**A failed attempt.** Below three quarters of the ballast the store took only changes that add a doubt. Those used it up all the same, and 12 of 191 reads on real processes still failed. It also refused claims and deletions, and was undone.

**Fix.** The catalog [holds room ready](../rows-on-disk.md) for about two missed versions of every file, and eight in a small store.

**What stays.** Any reserve is finite, and each such file takes some. A header that is only in memory is no promise to go on knowing it, and showing the version on six would bring back [edits that are shown and then dropped](shown-edit-dropped-on-ten.md).

**Test.** `tests/simulation/test_room_on_disks.py`: `test_files_are_read_after_their_edits_have_failed_on_four_filled_disks`.
