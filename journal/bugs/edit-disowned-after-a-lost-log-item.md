# After a lost item of the log, a stand-in disowned a later edit

**How we knew.** By asking what a logged difference of gaps means once the copy that it refers to is gone, and then rotting one item in both mirrors.

**Cause.** Replay takes such a copy to lack everything but the chunks that the difference names. An edit to a chunk that the stand-in already had changes no gap, so it is not named.
Its records were replayed, but marked as missing. That needs more than eight gaps, since shorter lists are logged whole.

**Options.** Naming the written chunks in every difference would log them twice, because the delta beside it has them. So replay now counts whatever the delta brings as present.

**Test.** `test_a_copy_with_many_gaps_keeps_an_edit_that_was_logged_after_a_lost_one`.
