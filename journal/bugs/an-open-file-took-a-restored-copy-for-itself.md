# An open file took a restored copy for itself

Made and fixed between two releases.

**Found by** an independent tester of the clients, within half an hour of the change.

**Seen.** A file was moved from `work` to `archive`, and a program had it open on a mount. A restore of `work` made a copy. Once anything looked at that copy, the program's appends went to it, and `fsync` succeeded.

**Cause.** A mount gave an open file the key of any entry that named it in `was`, since 0.8.0 marks fresh keys in no other way. A restore's copy has `was` too, and its original lives on.

**Fix.** A lookup goes only by ids. `was` counts once the old key has been seen to say "deleted".

**Cost.** After a removal by 0.8.0, a file that is opened anew before its earlier descriptor is next used leaves that descriptor stale.

**Test.** `sharing/test_mounts.py::test_an_open_file_does_not_take_a_restored_copy_for_itself`.

## Three more from the same change

The same tester found that an open file which had only swapped its key kept other things of the old one. `test_a_file_that_stayed_open_can_be_written_timed_and_locked_afterwards` covers all three.

| Seen | Cause | Fix |
|---|---|---|
| No program could lock the file while one idle descriptor stayed open | It kept the deleted lease of the old key | A lease counts only for its own key, and a lock follows fresh keys |
| `utime` succeeded and did nothing | A time holds for one version number, and the copy numbers anew | `set_attributes` asks for the copy's |
| Listing a link that only reads made a writer fail | The first entry with the id gave its cap to every descriptor | Each keeps its own strength |
