# A conflict's copy could stay charged for good

**How it showed.** A recorded run under faults, on 14 servers, ended with 169,527 bytes charged after everything was deleted. The one file that was left had the size and times of a twin's copy. Its key could not be derived, so that is an inference.
The simulator shows the mechanism, also with 0.5.0.

**Cause.** A save copies a displaced twin, and is overtaken. A late notice then decides the twins, so the next attempt sees none, and does not list the copy. Only listed copies are deleted with their file.

**Fix.** A save's later attempts list whatever its earlier ones copied.

**What that broke.** If another device cleared the conflict between two attempts, the later one listed the deleted copy. `stat` then counted a conflict that `conflicts` did not show.
A deleted copy is now never listed: `test_a_save_that_is_overtaken_does_not_list_a_cleared_conflict_again`.

**Cost.** Each later attempt looks at the copy again. If the copy's holders are out of reach by then, the save fails as "unavailable", where it used to succeed.

**Still open.** A writer that dies or gives up at that point leaves the copy. Listing a copy before making it would cure that, but the save that lists it frees the twin.

**Test.** `test_a_copy_is_freed_with_its_file_although_a_late_notice_made_it_needless`.
